# KB26: a valid but stale index

Recorded by a model while it checked the assumptions about SQLite (`journal/library-assumptions.md`): a stale database page passed the index's checksums and gave wrong outcomes until an anchor stopped the validator.

## Result

It does not reproduce. That index was version 1, which is now only read by the migration. A table is immutable and its checksums cover its random id, so no page can be stale.
A stale manifest has an earlier tip, from which the start replays, and each table that it lacks becomes a gap.

`any_mix_of_stale_index_files_yields_the_right_outcomes` in `crates/storage/tests/storage/index.rs` mixes the files of six moments, as a copy of a running validator does, and compares every later outcome with the model. It passed without a change.

## What remains

Only the anchor detects these two, at most one window later: a version 1 index that already had a stale page when it was migrated, and an index of a fork with the same genesis that is ahead of the archive. The first was not run. The expected failure `index_of_a_fork_that_is_ahead_of_the_archive_is_discarded` shows the second.

The index records only its tip's chain hash, which a shorter archive cannot check. Discarding every index that is ahead was rejected: a backup of a running validator can have one, and would then rebuild its whole history.
