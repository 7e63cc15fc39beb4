# KB102: `verify` refused a complete directory that once had a cold store

Found by a model tester on release 0.3.1. After the segments were copied back and `[cold_store]` was removed, `verify DIRECTORY` and `configuration rebuild-proofs` asked for `--cold-store`.

## Cause

They decided by the catalog's last evicted slot, which never falls.

## Fix

They now ask only if the local file of an evicted segment is missing. `rebuild-proofs` also refuses the genesis of another network, under which it would find no change and so no missing proof.

## Test

`segment_that_is_copied_back_counts_as_local` in `crates/storage/tests/storage/cold_store.rs`.

The tester's script passes. The refusal of another genesis was run once on the binary, and has no test.

## Cost

One more read of the slot table of each segment that was copied back.

**With the fix disabled.** With the catalog's last evicted slot, the test fails with slot 257 instead of 1.
