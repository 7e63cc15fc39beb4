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
| An index of version 1 has a stale page | That version only inserts, so such a page lacks entries. The first start compares their count with the applied outcomes, and rebuilds the index if they differ | `index_of_version_1_is_migrated_unless_it_has_a_stale_page` |

Earlier links in the manifest would keep most of an index that is ahead, but not its history, and need a new format. Rebuilding every index of version 1 would read all batches too.

**Cost.** A copy of a running validator that is not atomic can rebuild its index, as with an empty disk. The migration reads one summary for each slot while the validator is offline.

## What remains

The count is omitted if a block is unreadable at that start, since a rebuild could not finish either. An index that an earlier release migrated cannot be counted, because its refills repeat entries.
Both need a write that the disk lost under release 0.1.0, which would have given wrong outcomes there too. `stale_page_of_version_1_is_found_without_the_cold_store` is the expected failure.
