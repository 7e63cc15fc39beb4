# KB301: in an outage, `verify` and `reconcile` exited as for an invalid file

**Found** by a model tester, as a lead from the code. Since KB232, `verify --receipts --config` asks validators. Without an answer it exited with 1, like for a forged receipt. `reconcile --compare` did the same, where 1 reports a difference. The messages were right.

**Cause.** Only `transfer` mapped an outage to another exit status.

**Fix.** Both commands exit with 3 if they fail for lack of a verifiable answer. A refused certificate and a missing file keep 1, since a repeat changes nothing.
`verify --unpaid` also keeps 1 if it prints its rows: `not_paid_in_period` is true in an outage.

**Test.** `an_outage_has_another_exit_status_than_an_invalid_file`.

**Cost.** A job that tests for exactly 1 has to handle 3.
