# KB239: a killed run's batch record disabled the statement check

**Found** by a model tester. A machine was killed after it recorded a file without ids, and before it sent a row. Another machine paid the file with one corrected account. The first machine's repeat then paid the uncorrected row too. A renewal of recorded rows did the same.

**Cause.** The debtor's statement was read only for rows that the record lacked. But a record shows only that the statement had no edit when it was written.

**Fix.** Every run that has a row to send reads the statement. A paid row that the file lacks stops the run unless the record has it, so a file with only the unpaid rows of a recorded batch still works.
The error now advises a new batch id only for rows of which no version was paid.
Recording after sending was rejected: a killed run would leave pending rows without a record, and sent rows can expire and be edited too.

**Tests.** `a_recorded_row_is_not_sent_after_another_machine_paid_its_edit`, `a_recorded_row_is_not_renewed_after_another_machine_paid_its_edit`, and as a control `a_recorded_batch_is_resumed_and_renewed_with_or_without_its_paid_rows`.

**Cost.** A resumed or renewed batch has [the cost of a new one](kb6-edited-batch-on-another-machine.md): eight slots, and the statement since its horizon. In a halt it exits with 3 and sends nothing.
If another machine paid an extension, only the extended file resumes the batch. A fully paid file reads no statement.

**Limit.** As in KB6, an edit that protocol version 1 paid is in no statement.
