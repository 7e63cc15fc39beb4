# KB229: an edited batch of release 0.1.0 was paid again

**Found** by a model tester. Release 0.1.0 paid a file without ids. After the upgrade, the same machine submitted it with one corrected row, which was paid again. That also happened after the new release had confirmed the unedited file.

**Cause.** An edit shows in the batch's record or in the debtor's statement. Release 0.1.0 wrote no record, and slots of protocol version 1 have no statement. The search omitted them and still cleared the file.

**Fix.** A file with new rows is refused if such a slot paid another of its rows that was sent without the record. A file that those slots paid entirely is added to the record, so that an edit of all its rows is refused too.
Recording the paid rows of every file was rejected: an edited file whose new row had expired would record only the unedited rows, and its renewal would then pass.

**Limit.** Without the record, a file of which every row is edited still passes (KB6). Only blocks list the transfers of version 1, and a member's certificate cannot read them.

**A first fix was incomplete.** It accepted an extension once such a file was recorded, but the file can be a subset of the batch. A model tester paid two rows with release 0.1.0, submitted only the first after the upgrade, and then the first with the second edited, which was paid again.
Such entries now only reveal edits. They replace no entry of a sent row, so a batch that was recorded when it was sent can still be extended.
Release 0.2.0 recorded paid rows too, with the same effect, as a model tester showed. So its entries only reveal edits, even of a batch that it sent under version 1.
[KB239](kb239-recorded-batch-skips-the-statement.md#protocol-version-1) later ended the extension of recorded batches too.

**Test.** `an_edited_batch_of_version_1_is_refused_without_a_record`. Both testers' scripts pass.

**Cost.** Further rows of a batch that release 0.1.0 paid need a file and a name of their own, as the error says.
