# KB580 and KB585: the failover misses its tests' first limits

- **Found by** a model that ran the stricter forms of [loosened tests](../loosened-tests.md). Open.
- **Symptom,** on simulated time. A large bank whose region freezes waits 1,305 ms against 1,100, and a bank whose region is cut off 1,521 against 1,350. A halt's backlog takes 26.5 s against 26. A saturated validator in a fast chain causes 3 moves and 403 resubmissions, against none. Under a censoring leader, two of eight seeds take six slots against four.
- **Cause.** Not traced, and no fix was tried.
- **Tests.** Expected failures, among them `a_large_bank_waits_at_most_1100_ms_when_its_region_freezes`, `late_receipts_of_a_saturated_validator_in_a_fast_chain_cause_no_move_or_resend` and `transfers_are_finalized_within_four_slots_despite_a_censoring_leader`.
