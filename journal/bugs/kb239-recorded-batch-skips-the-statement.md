# KB239: a killed run's batch record disabled the statement check

**Found** by a model tester. A machine was killed after it recorded a file without ids, and before it sent a row. Another machine paid the file with one corrected account. The first machine's repeat then paid the uncorrected row too. A renewal of recorded rows did the same.

**Cause.** The debtor's statement was read only for rows that the record lacked. But a record shows only that the statement had no edit when it was written.

**Fix.** Every run that has a row to send reads the statement. A paid row that the file lacks stops the run unless the record has it, so a file with only the unpaid rows of a recorded batch still works.
The error now advises a new batch id only for rows of which no version was paid.
Recording after sending was rejected: a killed run would leave pending rows without a record, and sent rows can expire and be edited too.

**Tests.** `a_recorded_row_is_not_sent_after_another_machine_paid_its_edit`, `a_recorded_row_is_not_renewed_after_another_machine_paid_its_edit`, and as a control `a_recorded_batch_is_resumed_and_renewed_with_or_without_its_paid_rows`.

**Cost.** A resumed or renewed batch has [the cost of a new one](kb6-edited-batch-on-another-machine.md): eight slots, and the statement since its horizon. In a halt it exits with 3 and sends nothing.
If another machine paid an extension, only the extended file resumes the batch. A fully paid file reads no statement.

## Protocol version 1

Its slots are in no statement, so the same steps still paid twice there. [KB229](kb229-edited-batch-of-version-1.md) refused a batch that those slots had paid in part, but exempted recorded rows.

**Fix.** The exemption is deleted. If a row to send is recorded, the exit status is 3, since it may be pending. The error names the `--dry-run` output, which has the same ids and pays the rest.
While the network runs version 1, the rows are looked up again after the wait for eight slots, which may have decided another machine's file.

**Rejected.** Reading the blocks: a member's certificate may not. Inferring the sender from a paid row: both machines sign the same bytes.

**Tests.** `a_recorded_row_is_not_sent_after_version_1_paid_its_edit`, `an_edited_batch_is_refused_if_version_1_decides_its_original_after_a_halt`, and for the advice `the_output_of_a_dry_run_resumes_and_renews_a_batch_of_version_1`.

**Cost.** A file without ids that version 1 paid in part is resumed or renewed only through that output, also if no other machine exists. Further rows need a name of their own.

**Limit.** If the other machine edited every row, the recorded rows are still paid. Under version 1 a member can only look up ids, and the edits' ids derive from content that this machine lacks.
So every answer equals that of a run without the other machine, in which the file must be sent. Refusing every repeat would leave the same double payment to a first run (KB6).
`a_recorded_batch_is_not_sent_after_version_1_paid_an_edit_of_every_row` is expected to fail.

## Protocol version 4

**Gone with its code.** The commands pay nothing under version 1, and keep no batch record.
