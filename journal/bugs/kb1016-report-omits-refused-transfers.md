# KB1016: the testbed's latest proved result omitted refused transfers

- **Found by** a model's review. A transfer that a full queue had refused once was left out of that figure, even if a resend resolved it late. It never was in a release.
- **Fix.** Every transfer counts, as in 0.5.0, so one without a result makes the figure infinite. "Refused by a full queue" counts only those that stay without a result, each once.
- **Tests.** `the_latest_result_includes_a_transfer_that_was_refused` and `refused_transfers_are_unfinished_and_have_no_result`.
- **Cost.** The figures of `peak-deadlines` in [recovery-at-the-peak.md](../recovery-at-the-peak.md) omit such transfers, and would now be infinite.
