# KB235: an outage just after an override revokes it

- **Found by** a model tester, as a regression of [KB190](kb190-stale-override-and-a-late-peer.md).
- **Symptom.** A validator stopped within `W` slots of a valid override, and returned over `W` slots behind with an intact disk. It awaited a signing floor, so with another of four down the chain halted.
- **Cause.** `is_override_refuted` takes the chain that the override resumed for one that it contradicts.
- **Not fixed.** Without that rule an override that an operator repeats by mistake, and a restart, fork the chain, which is worse. The runbook says when to restart. An override itself needs none any more.
- **Tried and undone.** A later process did not revoke if its WAL held a certified next slot or an own commit vote. That ended the halt, and a model tester then forked the chain: a slot that was synced from a newer backup counted as progress.
  A commit vote can rest on a forgotten prepare certificate in the same way. `a_sync_and_a_restart_do_not_prevent_the_revocation` is the tester's schedule.
- **Test.** `a_long_outage_just_after_an_override_sets_no_floor` is expected to fail.

## After release 0.4.0

Fixed. Both earlier rules asked *how far* the chain had come, which a stale and a valid override have in common. They differ in *when* it got there.
The override's record has its time. A finalized block of the next `2W` slots that is stamped later shows that the chain had not passed that slot before the override, and confirms it.
A far answer now only disputes an unconfirmed override: the validator stops signing and syncs, and those blocks decide. The slots of a newer backup are stamped earlier, so the fork of the undone attempt stays closed.
`a_long_outage_just_after_an_override_sets_no_floor` passes, and now also requires progress. The two tests of the revocation pass unchanged.

A peer's watermark of the override was rejected as the proof, because a late peer of the stale case receives it too. So was an own signature in the far certificate: its absence shows nothing.

## After release 0.5.0

A validator that stopped before it had finalized any such block, and later skipped them by a state sync, set a floor as after a lost disk.
Fixed: a validator with an unconfirmed override starts no state sync. Range sync executes the next blocks, at most `2W`, and the state sync follows.

Range sync usually wins that race: in 84 simulated runs with lost replies no state arrived first. It does if the peers' cold stores hold those blocks and are down.
`a_state_sync_skips_no_block_that_can_confirm_an_override` has that schedule, and fails without the fix. The cost is that such a validator waits until one peer serves those blocks.
