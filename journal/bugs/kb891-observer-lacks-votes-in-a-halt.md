# KB891: an observer that restarted in a halt left the last payments `indeterminate`

**Found by** a model tester, before any release had it. The fix of [KB13](kb13-retired-keys-prove-expiry.md) requires a quorum's proof for a receipt that is over a minute old, and the observer's sources had those votes.

**Cause.** After a start, an observer fetched the votes of only the last 8 slots, and none while its last block was over 4 s old. The others relied on their anchors, which a halt withholds.

**Fix.** It fetches the skipped slots of the window whenever no new slot is open, also at the tip of a halted chain. The first attempt missed the second condition: its test started the observer at once, and only the tester's script still failed.

**Test.** `an_observer_that_starts_in_a_halt_has_the_votes_of_the_whole_window`.

**Cost.** Up to 56 more requests after a start or a lag.
