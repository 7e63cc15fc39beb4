# KB527: in a halt, a submission that needs an absence ignored `timeout_ms`

Found by a model tester's check of the promises. The request took up to 10 s.

**Cause.** It waited for the attestations until the core gave up on them.

**Fix.** Once `timeout_ms` has passed, an impairment of the validator ends that wait with `overloaded`. Every validator states one in a halt, at the latest when a block is 5 s overdue.

Rejected on paper: ending the wait at the timeout in any case. A program that submits with `timeout_ms=0` gets `expired` with its proof today, and would never get it.

**Test.** `in_a_halt_the_timeout_ends_the_wait_for_an_absence`.

**Cost.** At an impaired validator of a running chain, such a program gets `overloaded`, and must ask another or wait longer. A lookup has no `timeout_ms`, and can still take 10 s.
