# KB300: a recorded row was paid again after release 0.1 had paid it without a batch id

**Found** by a model tester, as a lead from the code. It was reproduced on four validator processes, with the record that a killed run leaves: the file is paid without a batch id, and the repeat pays it again.

**Cause.** As in [KB239](kb239-recorded-batch-skips-the-statement.md), `check_unnamed_batch` was skipped if the record had every row.

**Fix.** It runs for every file with an unpaid row. A paid file needs no check, so one that was paid with `--reuse-ids` is now `already_finalized` without that option on every machine.

**Test.** `a_recorded_row_is_not_sent_after_it_was_paid_without_a_batch_id`.

**Cost.** On a network that began with protocol version 1, a resumed batch takes one more lookup for each row. One that needed `--reuse-ids` needs it until all rows are paid.
