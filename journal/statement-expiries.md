# Expiries from a statement

## Problem

A transfer that expired in a client's queue was signed and sent, and every validator looked its id up and attested its absence (R9). A validator checks one assertion at a time and then pauses for at least 4 ms:
250 assertions a second for the whole network. At 28 bytes a claim to 99 peers, one bank's 45,000 expiries a second would also take 1 Gbit/s of its validator's link (calculated).
`peak-deadlines` wants every outcome within 2 s of its deadline, also when most of an overload expires.

## Options

A statement lists a member's payments with proof that none is omitted. It shows that an id is unpaid only if it covers every block that could have used the id. That start is the difficulty:
a dated id is valid from an eighth of the window before its time, nine hours by default, and another process may have paid it then.

| Start of the statement | Verdict |
|---|---|
| The submission | **Wrong** after a crash and a retry, or with two machines |
| The time in the id, less a margin | **Wrong** for a payment ahead of its id's time, and for a cancellation, which no statement lists |
| The start of the id's range | Right for payments, but 840 million entries for the largest bank. It would pass the benchmark only because its chain is young |
| A horizon in the statement head | Right, but changes the heads, frames, stored statements and the checker, for versions 3 and 4 apart |
| A horizon in the state, which a quorum attests (chosen) | One new assertion and endpoint. T1 wants a quorum under an absence anyway, where a statement has only `f + 1` signatures |

## The argument

The state keeps `U(M)`, the highest time in a dated id that member `M` has used *other than* by an applied transfer in a block stamped at most 2 s before that time. Markers, refusals for a cap, imports and early payments raise it. It never falls.

A validator signs the claim `(M, t0, S, E, h)` only if:

1. it has finalized `E` with the chain hash `h`;
2. `U(M) < t0` at its tip, and so at `E`;
3. every block through `S` is stamped below `t0 - 2 s`. Timestamps are not monotonic, so it reads back until `window_start_ms` bounds the rest;
4. the chain began with version 4; or it began with version 2 or 3, `M` has migrated, and the range of `t0` starts after the switch.

Take any use through `E` of a dated id of `M` with a time `t >= t0`. Before the switch it would have been outside its range, by 4. The migration then imported it and raised `U(M)` to `t`, against 2.
So version 4 executed it, and by 2 it is an applied transfer in a block stamped from `t - 2 s` on. By 3 that block is after `S`. So it is an entry of the statement between `S` and `E`.

The client has verified that statement: one hash chain from a head with `last_slot <= S` to the head under the `statements_root` of `E`. It puts *its own* `M`, `S`, `E` and the chain hash of that proof into the claim, takes only `t0` from the
validator, and requires a quorum of the latest set. So `f + 1` retired keys cannot forge the statement either. If the id is no debit there, no body has used it through `E`. If `expires_at_ms` is below the `next_start_ms` of `E`, no later block applies
this attempt. That is the claim of an absence, and the answer is `expired`, never a final one. No clock of the bank enters: it only selects the candidates.

Everything else takes the old path, 1.5 s later while a prover runs: permanent ids, ids over 10 s old, ids that the statement lists, and ids up to `U(M)`.

**Limits.** A bank whose clock is over 2 s ahead, that cancels its newest ids, or that is at its cap, gets the old path. So does everyone for an eighth of a window after the switch, and for ever a member that imports an id dated far ahead.

## Result

`delmora bench peak-deadlines --validators 4 --rate 5000 --banks 50 --max-block-bytes 1000000 --duration 50 --warmup 3 --seed 1`, on four contended cores. About 144,000 transfers expire, and the banks resend to all of their validators.
The builds also differ in twelve minutes of other changes. The full peak was not run.

| Alternately | Before | After |
|---|---|---|
| The latest proved result after its deadline, ms | 4,976, 9,499, 4,234 | 675, 834, 757 |
| Validators' cores | 0.82, 0.94, 0.73 | 0.66, 0.61 (two runs recorded) |

The first version took 2,756 to 6,428 ms. Each check read 64 summaries from disk in 10 ms, and the attester's pause made that 50, so its queue grew. The ledger now caches those slots.

**Not solved.** A bank with fewer than 256 transfers at risk still needs one of the 250 assertions a second. That matters after a halt that outlasts the deadlines of thousands of small banks. Claims are now [batched across a validator's clients](bugs/kb539-one-assertion-for-each-bank.md).

## Tests

`no_false_claim_is_attested_and_many_true_ones_are` compares random claims with a list of all uses, on chains with early payments, cancellations, unordered timestamps and a switch. It fails without any one of the rules for markers, imports, the 2 s, the switch, the migration and the reading back. `expiries.rs` runs the client against mock validators that accept no submission.

## At the peak

`peak-deadlines` proved its last outcome 5.4 s after the deadline, against a target of 2 s. These runs have four validators with two cores each, 200 banks, 50,000 transfers a second and ten times that for 4 s, without the freeze or an audit.

**The cause** is the statement's rate. The prover starts 3 s into a backlog and 6 s back in the chain. The saturated origin serves it those slots from disk at little more than the rate at which the largest bank's statement grows.
In one trace it was 3.9 s behind at its first part and 2.7 s at its first coverage. Once at the tip, a coverage came 90 to 230 ms after its slot. Each of the bank's four clients runs a prover of its own.

| Variant | The last outcome after its deadline, ms | Expired, thousands |
|---|---|---|
| Unchanged | 2,261, 2,327, 2,298, 3,803 | 51, 47, 10, 146 |
| The prover starts after 1 s of waiting | 4,130, 4,831 | 277, 214 |
| An expired transfer goes to a validator at once, beside the prover | 2,336, 4,159 | 201, 210 |

Neither is kept. The earlier start ran eight provers instead of five, and none caught up sooner. The figure follows the number that expire, which follows the machine's other load, so the rows compare poorly.
**The target is missed.** A proof reads 400 bytes for each paid transfer to learn 16. A statement of ids alone would cut that, but needs another commitment.
