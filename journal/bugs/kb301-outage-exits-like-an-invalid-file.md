# KB301: in an outage, `verify` and `reconcile` exited as for an invalid file

**Found** by a model tester, as a lead from the code. Since KB232, `verify --receipts --config` asks validators. Without an answer it exited with 1, like for a forged receipt. `reconcile --compare` did the same, where 1 reports a difference. The messages were right.

**Cause.** Only `transfer` mapped an outage to another exit status.

**Fix.** Both commands exit with 3 if they fail for lack of a verifiable answer. A refused certificate and a missing file keep 1, since a repeat changes nothing.

Another model tester found four cases that this missed:

| Case | Before | Now |
|---|---|---|
| `verify --unpaid` in a halt or an outage | 1 | 3, unless it prints a `paid` or `not_covered` row |
| `verify --config`, where some validators are unreachable and the others agree | 1 | 3 |
| `reconcile --compare` with an invalid file in an outage | 3 | 1, after the timeout. An unknown member keeps 3, since a later configuration may have it |
| A void receipt above the validators' tip | 3 | 1, if the tip is a window or more below it and stamped later, which no single chain allows (S3, S5) |

**Tests.** `an_outage_has_another_exit_status_than_an_invalid_file`, `verify_distinguishes_another_chain_from_an_outage`, `a_slot_above_the_tip_is_void_only_if_the_tip_is_stamped_later`.

**Cost.** A job that tests for exactly 1 has to handle 3.
