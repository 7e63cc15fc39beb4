# KB26: a valid but stale index

Recorded by a model while it checked the assumptions about SQLite (`journal/library-assumptions.md`): a stale database page passed the index's checksums and gave wrong outcomes until an anchor stopped the validator.

## Result

It does not reproduce. That index was version 1, which is now only read by the migration. A table is immutable and its checksums cover its random id, so no page can be stale.
A stale manifest has an earlier tip, from which the start replays, and each table that it lacks becomes a gap.

`any_mix_of_stale_index_files_yields_the_right_outcomes` in `crates/storage/tests/storage/index.rs` mixes the files of six moments, as a copy of a running validator does, and compares every later outcome with the model. It passed without a change.

## Two other triggers

Only the anchor detected these, up to one window later.

| Trigger | Fix | Test |
|---|---|---|
| The index of a fork is ahead of the archive | The index records only its last link, so every index that is ahead is discarded. A flush follows the archive's fsync, so no crash and no atomic backup leaves one | `index_of_a_fork_that_is_ahead_of_the_archive_is_discarded` |
| An index of version 1 has a stale page | That version only inserts, so such a page lacks entries. The migration compares their counts with the applied outcomes, and reloads the slots that differ | `index_of_version_1_is_migrated_unless_it_has_a_stale_page` |

Earlier links in the manifest would keep most of an index that is ahead, but not its history, and need a new format. Rebuilding every index of version 1 would read all batches too.

**Cost.** A copy of a running validator that is not atomic can rebuild its index, as with an empty disk. The migration reads one summary for each slot while the validator is offline.

## An unreadable block, and an earlier migration

The first comparison counted the old database, so it missed an index that an earlier release had migrated. It was also omitted if a block was unreadable.
It now counts the distinct entries of the migrated tables for each 256 slots, and a group that differs from its blocks becomes a live gap.
A start that migrates runs it up to the first unreadable block. A background task does the rest, and saves its progress in `index/v2-migration.progress`.

| Option | Result |
|---|---|
| Finish the comparison before every start | Built, and it passed the expected failure. Dropped: an upgraded validator did not start during an outage of its cold store, and otherwise waited for one request a slot |
| Make gaps of unreadable slots | Execution would wait for the cold store too, and then reload all its blocks |
| Look up every applied key | It reads all batches, and one page of the index for each transfer |

Test: `stale_page_that_a_migration_missed_is_found_in_the_background`.

Cost, only for an index that release 0.1.0 created: one background read for each slot of protocol version 1, and one of all live tables after each start until that is done.

## No answer during the comparison

Lookups and execution now fail with `IndexUnavailable` while the comparison runs. It precedes the other work of its task, and reads 16 records at a time. Test: `migrated_index_answers_nothing_while_its_comparison_runs`.
With the fix reverted, it gets a wrong answer in place of that error. `interrupted_migration_starts_again_and_reads_no_old_block` requires right answers at once from the start that migrates, and the error from the next start until its first step.
Cost: once, such a validator counts as a fault for that time. At 30 ms a read, that is 11 minutes for each day of cold slots of protocol version 1 (calculated).

A first version also waited while a block was unreadable, and made a gap of a missing one. It passed the expected failure, and was undone: a model tester halted four validators with intact indexes by two missing cold stores, and for good by one deleted segment.
So the first unreadable block ends the wait until the next start.

## What remained in release 0.4.0

After such a block, and until the comparison reaches a missing entry, a repeat of its id gets a wrong outcome, as it would have under release 0.1.0. Only the blocks show that the entry is missing.
So a validator that executes while they are unreadable acts alike with a stale and an intact index. `stale_page_of_version_1_is_found_without_the_cold_store` is the expected failure.

## Fixed by a rebuild

The migration and its comparison are deleted. An index of version 1, or a migrated one whose comparison release 0.4.0 did not finish, is discarded, and all its slots become a gap.
Unreadable blocks now cost time and never a wrong outcome, and peers can supply them. Test: `uncompared_index_of_version_1_answers_nothing_until_all_its_blocks_are_read`, which replaces the expected failure.
