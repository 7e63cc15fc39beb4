# KB614: a cancelled row made a `--batch-id` file unpayable

Found by a model tester, who replaced a row as the manual says, before the file's date. The file was then refused for ever, because that row "is paid".

**Cause.** A file takes no marker before a row is due, and any used id of an unmarked file counted as a payment without a marker.

**Fix.** A cancelled id is no such evidence. It could be the only trace of an unmarked file whose paid rows were all edited, which is KB6. Reading the statement in that case was undone with that bug's attempt.
Also, an unmarked file whose ids were all used was only looked up, so its refused rows could be neither retried nor cancelled. Both now proceed.

Tests: `a_row_that_is_cancelled_before_the_first_submission_can_be_replaced`, `a_refused_row_of_a_batch_without_a_marker_can_be_retried`, and the model in `chain_model.rs`. The tester's script passes. Cost: that trace no longer refuses such a file.
