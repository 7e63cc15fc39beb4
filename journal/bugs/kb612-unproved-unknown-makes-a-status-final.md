# KB612, KB718, KB514: an unproved `unknown` made a paid row finally unpaid

Found by model testers. A row that its retry or renewal had paid was `limit_exceeded` or `expired`, with exit status 1: at validators that lag (KB612), or after one validator's false `unknown` while the others were slow (KB718).
A signed transfer that was refused stayed `LimitExceeded` after its retry was paid, and neither status excluded a retry in progress (KB514).

**Cause.** A lookup returns `Unknown` when it has nobody left to ask, and stops waiting once one validator states that it is current. That is right for an open status, and was turned into a final one.

| Option | Why not |
|---|---|
| Require one validator at the tip | The faulty one is at the tip |
| A quorum's absence of the derived id | An absence is about one deadline that has passed, and a retry can have any deadline |
| Make both statuses open | Every refused row would need a cancellation before its job could end |

**Fix.** `lookup/confirmation.rs` asks all listed validators. The status is final only if `f + 1` of them, or all, answer `unknown` after each has shown that it is current, and is otherwise `indeterminate`.
A validator that was cut off a moment ago still states that it is at the tip, so it must prove a block that is stamped after its own time at the call. The first version accepted a further slot or a stated halt. A second model tester showed that validators in a partial partition, or after a pause, state both while they lag. So these statuses are now open in a halt. Signed submissions now take the same path.

**What remains of KB514.** A retry that another process sends later, or that only an unasked validator holds, leaves no trace that a reader could see. Only the cancellation is ordered against it.
No reader can do better: every answer that it gets equals that of a run without the retry, and a retry can be signed at any later time. So the status is either open for every refused row, which is the last option above and changes the exit status of each job of 0.5.0, or it means that no retry is known, as the manual says.
`a_refusal_is_open_while_an_unlisted_validator_holds_a_retry` is expected to fail. A bank that lists only faulty validators, at most `f`, can still be told `unknown`.

**Tests.** `validators_that_lag_do_not_make_a_paid_retry_refused`, `one_false_unknown_does_not_hide_a_retry_or_a_renewal_at_slow_validators`, `a_signed_transfer_that_was_refused_reports_its_paid_retry`, and the model in `chain_model.rs`. The testers' scripts pass.

A second model tester found that the confirmation also blocked `renew_transfers`, and that an undecided branch hid a payment under a later id. Both are fixed, with tests in `chains.rs`. A cancellation of 0.5.0 beside an undecided branch stays open until `cancel` closes that branch.

**Cost.** A call with such a status waits for one more slot. A bank that lists at most `f + 1` validators gets `indeterminate` for these rows while one of them is down, after three lookup timeouts if it hangs. Its retries and cancellations still work.
