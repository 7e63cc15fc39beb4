# KB229: an edited batch of release 0.1.0 was paid again

**Found** by a model tester. Release 0.1.0 paid a file without ids. After the upgrade, the same machine submitted it with one corrected row, which was paid again. That also happened after the new release had confirmed the unedited file.

**Cause.** An edit shows in the batch's record or in the debtor's statement. Release 0.1.0 wrote no record, and slots of protocol version 1 have no statement. The search omitted them and still cleared the file.

**Fix.** A file with new rows is refused if such a slot paid another of its rows that the record lacks. A file that those slots paid entirely is added to the record, so after that an extension is paid, and any edit is refused.
Recording the paid rows of every file was rejected: an edited file whose new row had expired would record only the unedited rows, and its renewal would then pass.

**Limit.** Without the record, a file of which every row is edited still passes (KB6). Only blocks list the transfers of version 1, and a member's certificate cannot read them.

**Still open.** A paid subset of the batch also becomes its record. A model tester paid two rows with release 0.1.0, submitted only the first after the upgrade, and then the first with the second edited, which was paid again.
Not recording such files would refuse it, at the cost of a new batch id for every extension. That was not tried, and no test shows this case.

**Test.** `an_edited_batch_of_version_1_is_refused_without_a_record`. The tester's script passes.

**Cost.** The rest of a batch that release 0.1.0 paid in part needs a file and a name of its own, as the error says.
