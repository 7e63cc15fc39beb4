# KB863, KB864: a statement over `max_history_transfer_count` stopped a large bank

Found by a model tester, with a member of over 2,000,000 transfers.

**KB863.** Under version 3, one standby stated a `post_dated_until_ms` in the far future. Every dated id then needed the check of the statement, which was too long, so nothing was sent.

The client took the first answer. It now asks all listed validators unless `f + 1` agree. The highest time still selects the check, which is harmless. Once the statement is known to be too long, the `f + 1`-th highest counts, or the median of fewer than `2f + 1` answers.
Using that rank always was rejected: with three listed validators of a large network, two could then hide a post-dated id. With two listed validators the higher time counts, since either may be the faulty one.

**KB864.** After its migration, such a bank sent a reference of version 3 again, and got `indeterminate` for ever. A receipt of version 3 does not show that its id has no other use, so the client asked for the statement, and refused it as too long.

For a migrated member the receipt now suffices if no attempt of the payment was valid before the switch. Otherwise the client reads the statement and keeps only the ids in question.
Trusting the ledger's entry always was rejected: January's payment would be a `conflict` with February's.

**Tests.** `one_false_post_dated_time_does_not_stop_a_member_with_a_long_statement` and `a_migrated_member_with_a_long_statement_gets_final_answers_for_an_id_of_version_3`.

**Cost.** That read, for each 10,000 such rows of a call. Validators that disagree about the time are all awaited, for up to 2 s.
