# KB558: an interrupted Python follower lost a block

**Found by** CI. Two races were fixed then, with a test whose timer interrupts only two named functions.

**Review.** The follower's state changes between the points at which CPython runs a handler: the start of a function, a backward jump and the return of a native call. No further race was found.
`test_a_follower_survives_a_signal_anywhere_in_the_package` now raises from a 50 µs timer in every frame of the package, for blocks and statements.

**Limit.** A handler can also run in the caller's own frame, after `next()` has returned and before its result is assigned. That holds for every Python iterator. A `for` loop has no such point, and the manual says so.
