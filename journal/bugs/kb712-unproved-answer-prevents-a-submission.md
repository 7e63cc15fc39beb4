# KB712, KB721: one validator prevented retries, renewals, cancellations and named files

Found by a model tester. One standby's `indeterminate` left five commands at exit status 3 in every repeat (KB712). The home validator's true absence of an attempt, in place of that of the whole id, did the same for an ended dated id (KB721).

**Cause.** `Indeterminate` outranked any number of `Unknown`, and a retry's id was sent only after `Unknown`. Any proved state ended a submission, and the next stage asked the same validator.

**Fix.** A retry or a cancellation is sent after any answer without a receipt, since the ledger decides it. If validators disagree between `indeterminate` and `unknown`, all are asked, and `f + 1` current ones outrank the former, or all other listed ones if those are at least two.
An open expiry of an id whose range has ended is followed by a lookup, which asks every validator for the final one.

The ledger does not decide whether a `--batch-id` file was paid without a marker. So a bank that lists only two validators still cannot start a new one while one answers `indeterminate`: either of the two may be the faulty one.

**Tests.** `one_false_indeterminate_prevents_no_command`, `a_retry_and_a_cancellation_are_sent_after_any_unproved_answer`, `the_absence_of_an_attempt_prevents_no_renewal_or_cancellation_of_an_ended_id`, and the model in `chain_model.rs`. The tester's scripts pass.

**Cost.** One more lookup, only after such an answer.
