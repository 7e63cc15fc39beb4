# KB400: after a lost disk, segments within the local budget moved to the cold store

Found by a model in the runs for KB83: up to 33 segments were evicted with `local_budget_bytes` of 10^12. Nothing was lost, since an eviction uploads a segment and reads it back first.

## Cause

`find_stored_suffix` read the last slot of a gap through `Tier::Local`, and then through `Tier::Cold`, which includes the local files. If the restoration from peers wrote the slot between the two reads, the second one found the local copy and raised `last_cold_slot`. Every segment through that slot is evicted whatever the budget.

## Fix

After a read through `Tier::Cold`, `last_cold_slot` rises only if one of the adopted slots has no intact local copy. The same slots are adopted as before.

Local segments older than a slot that is adopted from the cold store are still evicted whatever the budget, since `last_cold_slot` is a single boundary.

## Test

Both tests in `crates/storage/tests/storage/adoption.rs` run the restoration between the two reads. Without the fix, `segments_within_the_budget_stay_local_after_a_concurrent_restoration` finds 5 objects instead of none. The other test requires that slots which exist only in the cold store stay readable. The case of KB83 was not repeated on real processes.

## Cost

One more attempt to open a local file for each adoption from the cold store. After a concurrent restoration, up to one local read of each adopted slot, at most 256. Not measured.
