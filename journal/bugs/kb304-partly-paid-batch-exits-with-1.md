# KB304: a batch that protocol version 1 paid in part gave exit status 1

**Found** by a model tester, as a lead from the code. A machine without the batch's record refused the unedited file with status 1, although its other rows could still take effect.
It was reproduced on four validator processes: release 0.1.0 left a row pending at a validator that then stopped, and the row was paid when that validator returned.

**Cause.** `check_version_1_rows` took a row that the record lacks for one that was never sent. Release 0.1.0 wrote no record, and other machines have their own.

**Fix.** That case is deleted: the exit status is 3 with or without a record, with the advice of [KB239](kb239-recorded-batch-skips-the-statement.md#protocol-version-1). Its condition now also excludes a file that is itself the edit.

**Test.** `a_batch_that_version_1_paid_in_part_is_open_without_a_record`. `an_edited_batch_of_version_1_is_refused_without_a_record` now expects 3 for four of its five refusals.

**Cost.** An edited or extended file of such a batch gives 3 too, unless the record reveals the edit. Nothing tells it from the original.
