# KB111: one cold object blocks the eviction of all later segments

Found by a model that read the fix of KB82.

## Symptom

The cold store has an object for a local segment, and that object is unreadable or holds another chain. No later segment is evicted, so the disk fills. `/readyz` warns of the cold store, and moving the object away resumes the eviction.

## Cause

`evict_segments` returns at the first error, and starts with the oldest segment at each step.

## Why the segment is not skipped

Evicting a later segment raises `last_cold_slot` above the skipped one. A read of such a slot falls back to the object if the local copy is damaged, and an object of a fork passes every checksum.
With a trial change that continued after an error, `read_block` returned the fork's block for a lost local segment. An unreadable object can be a fork's too.

## Fix

Before a segment is skipped, its last chain hash is stored, and a read accepts only an object with that end ([KB140](kb140-objects-of-a-fork.md)). The object is never replaced, and the store's status keeps its error.
If the hash cannot be stored, the step ends there as before. Skipped segments count toward the pause of a restoration.

Each skipped segment stays local until its object is moved away, so a fork's long history still takes its size on the disk.

## Tests

`crates/storage/tests/storage/eviction.rs` has a test for each trigger; both were expected failures. `lost_local_segment_is_not_read_from_an_object_of_another_chain` fails without the stored hash.
