# KB111: one cold object blocks the eviction of all later segments

Open. Found by a model that read the fix of KB82.

## Symptom

The cold store has an object for a local segment, and that object is unreadable or holds another chain. No later segment is evicted, so the disk fills. `/readyz` warns of the cold store, and moving the object away resumes the eviction.

## Cause

`evict_segments` returns at the first error, and starts with the oldest segment at each step.

## Why the segment is not skipped

Evicting a later segment raises `last_cold_slot` above the skipped one. A read of such a slot falls back to the object if the local copy is damaged, and an object of a fork passes every checksum.
With a trial change that continued after an error, `read_block` returned the fork's block for a lost local segment. An unreadable object can be a fork's too.

A fix needs a durable set of segments whose object must not be read. The readers, the scrub's passes and `read_first_local_slot` must honor it, and release 0.3.1 would ignore it after a rollback.

## Tests

`crates/storage/tests/storage/eviction.rs` has a `should_panic` test for each trigger. `lost_local_segment_is_not_read_from_an_object_of_another_chain` fails with the trial change.
