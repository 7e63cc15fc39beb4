# KB1035: a restart paid transfers that a block had refused for their quota

- **Found by** a model tester, on real processes. Release 0.5.0 has it too.
- **Showed as** 16 transfers that were `over_quota`, then `unknown` after the quota was raised, and `finalized` after a restart, without a resubmission. A bank that had paid them under dated ids meanwhile paid twice. `unmigrated` has the same path.
- **Cause.** A start restored every logged transfer whose id has no index entry. A refusal leaves none, and the origin's drop is not logged.
- **Fix.** A start also drops a transfer that a block has refused after the slot of its record. A later submission has a later record, and stays.
- **Rejected.** A WAL record of the drop: release 0.5.0 refuses an unknown tag, which would end rollbacks, and the refusal is answered before that record's fsync.
- **Test.** `a_refused_transfer_is_restored_only_from_a_later_submission`.
- **Cost.** A start reads the outcomes since the oldest undecided transfer that could be refused, at most those of the WAL's age, and the blocks that have a refusal. Dated payments normally cause no read.
- **Limit.** An origin that never executes the refusing block, as after a state sync, or that logs the transfer again while that block is decided but not executed, keeps the transfer. `over_quota` proves nothing, so cancel a row before you pay it in another way.

A second model tester showed the state sync on real processes. `a_transfer_that_a_skipped_slot_has_refused_is_not_restored` is expected to fail. Two fixes were examined on paper, and neither was built:

| Option | Why not |
|---|---|
| Drop a member's refusable transfers if its count after the sync has reached its limit before it, or it was not migrated | It also drops accepted transfers that no block has seen, and misses a quota that was lowered and raised in the gap. The WAL would need the drop too, which release 0.5.0 cannot read |
| Hold them until the skipped blocks are restored | That can outlast their deadlines |
