# KB106: a paid transfer was `pending` after a state sync

A model tester let other validators pay the transfers that a stopped validator held. After its state sync it answered lookups with `finalized`, but resubmissions with `pending`, for the whole of a halt too. No release has this bug.

Since the fix of KB25 the pending table keeps its entries across skipped slots, and a resubmission joined its entry without reading the index.
Now the entries that exist at a skip, and those restored from the WAL, are marked, and each resubmission of one reads the index. The core still holds the transfer and releases its quota.
Reading the index for every resubmission was rejected: it would resolve an entry that waits for a block to get its `repeat_receipt`.

Test: `a_held_transfer_that_the_index_has_gained_is_finalized_on_resubmission`, which fails without the fix. The tester's script passes.
Cost: one index read for each resubmission of a marked entry. A request that already waits during the state sync is still answered by a later block.
