# KB527: in a halt, a submission that needs an absence ignored `timeout_ms`

Found by a model tester's check of the promises. The request took up to 10 s.

**Cause.** It waited for the attestations until the core gave up on them.

**Fix.** Once `timeout_ms` has passed, an impairment of the validator ends that wait with `overloaded`. Every validator states one in a halt, at the latest when a block is 5 s overdue.

Rejected on paper: ending the wait at the timeout in any case. A program that submits with `timeout_ms=0` gets `expired` with its proof today, and would never get it.

**Test.** `in_a_halt_the_timeout_ends_the_wait_for_an_absence`.

**Cost.** At an impaired validator of a running chain, such a program gets `overloaded`, and must ask another or wait longer.

## Before the impairment, and lookups

A submission still waited until the validator stated an impairment, and a lookup, which has no `timeout_ms`, for 10 s.

**Fix.** Both also end once they have waited 1 s for the attestations, `timeout_ms` has passed, and the validator has finalized nothing for 1 s or four slot intervals. Test: `a_halt_ends_the_wait_for_an_absence_before_any_impairment`.

**Cost.** A stall of a second fails the lookups whose attestation is slow, with 503. In a running chain the proof is still awaited beyond the timeout, for the reason above.
