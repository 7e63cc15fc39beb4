# KB94: the Rust submitter panicked

**Found** by a model tester. The only endpoint held a transfer in two requests, and answered one with `pending` and the other with the receipt, in one TCP write. The submitter task panicked, and open transfers got `Error::Closed`.

**Cause.** `Failover::handle_response` queued the renewal of an expired poll at once. The submitter handles all waiting responses before it performs actions, so the renewal named a transfer that had ended.

**Fix.** `poll_actions` renews the poll, without the transfers that have ended. That holds for every caller of the state machine.

**Test.** `an_expired_poll_is_not_renewed_for_a_transfer_that_has_ended_since`.
