# KB1012: one validator's false decline became the status of valid rows

- **Found by** a model tester. The first of two listed validators answered `over_quota`. Of 100,000 rows, 20,000 to 30,000 ended with that status. In a halt a row did so after 6 s, and was then paid. Release 0.5.0 has it too.
- **Cause.** A declined transfer was offered to each other validator once. Its `overloaded` or `pending`, and a timeout of 6 s, ended that offer like a decline.
- **Fix.** While fewer than `f + 1` validators have declined a transfer, it is offered again to those that answered otherwise, or that timed out while they answer probes. At `submit_timeout` it ends as a timeout. Eight such requests are open at a time.
- **Rejected on paper.** Returning the transfers to the queue: one invalid transfer and a standby that answers `overloaded` would then move the whole bank back and forth until the timeout.
- **A bug of that fix.** A second model tester found that the 3,200 referrals of a halt of 20 s drained one by one, for 48 s. Those of one second now share their requests: `the_referrals_of_a_halt_end_soon_after_it`.
- **Tests.** `one_decline_ends_no_transfer_that_another_validator_only_delays`, `a_declined_transfer_ends_as_unknown_if_another_validator_holds_it_until_the_timeout` and `a_declined_transfer_does_not_wait_its_timeout_for_a_validator_that_is_down`.
- **Cost.** With at most `f + 1` listed validators, a faulty one that holds an invalid transfer turns its refusal into a timeout. A frozen one delays a refusal by 12 s instead of 6.
