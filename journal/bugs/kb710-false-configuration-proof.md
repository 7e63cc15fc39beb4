# KB710: one false configuration proof halted the chain, and hung every client

**Found by** a model tester. A validator claimed a proof, and sent a real commitment and anchor with an amendment of 72,000 members in descending order. Its peers' job threads were busy for minutes,
and batches waited behind them. With 400,000 members, the same reply hung `transfer submit` and the gateway.

**Cause.** Three mistakes:

- An amendment was applied before its hash was compared, with one `Vec::insert` for each member, in quadratic time. Its coin shares were decompressed first too, however many.
- Each reply started a job, also while earlier ones ran.
- A failure had no consequence for the sender.

`ChangeStatus::apply_amendments` also built and hashed a whole configuration for each of a validator's unproved amendments.

**Fix.**

- `Amendment::apply_all` sorts the members once, for any number of amendments, and builds one configuration. Proofs, statuses, snapshots and execution all use it.
- A configuration has at most `MAX_VALIDATORS`, and keeps its coin shares compressed. Only the check of a genesis and the search for an invalid share need the points.
- A validator runs one job for proofs at a time, and sends no request meanwhile. A faulty peer gets one reply for each turn, so it cannot displace the honest replies.
- An invalid proof bans its sender, if the job started from a configuration of the own finalized chain and that chain has never contradicted a valid proof. Otherwise the validator may hold a proof
  that an override has abandoned (KB296), and would ban the very peers from which it needs the blocks. Proofs that it already has are skipped, since a late reply is honest.

**Not done.** Requiring ascending members, as the design first said: see KB713. A lower limit on a page of proofs: 16 honest proofs can each fill a block, and a page now costs time in proportion to its length.

**Tests.** In `delmora-types`, `amendments.rs`: `a_false_amendment_of_descending_members_is_refused`, `the_coin_shares_of_a_false_validator_set_are_not_decompressed` and `the_amendments_of_a_status_cost_in_proportion_to_their_length`.
In `delmora-core`: `false_proofs_get_one_job_at_a_time_and_ban_their_sender` and `a_late_reply_with_a_known_proof_bans_nobody`. The simulator has `ProofForger`.

**Cost.** The search for an invalid coin share decompresses `f + 1` points. A status with one invalid amendment now counts as having none, where the others used to apply.
