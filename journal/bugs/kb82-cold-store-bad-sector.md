# KB82: a bad sector in a directory cold store was never repaired

Found by two model testers on release 0.3.1.

## Symptom

One sector of an object gave `EIO`. Its block got 503 for ever, and the cold scrub stayed at that slot, so no older object was checked again.

## Cause

`object_store` fails the whole read, which counted as an error of the store and not as damage. A scrub pass never advanced past an error.

## Fix

- A directory store is read through the crate's own `File`, which confines a bad sector to its bytes. That counts at once only if an end of the same file is readable. Otherwise the read fails for 60 s first, so a short outage of the store is still no damage.
- A pass of either tier skips a segment after 90 consecutive failed steps. An S3 object that always fails is not recorded as damage: a missing permission would then refetch the whole chain.

Two rules against joining chains came with it. Eviction never replaces an object that it cannot read or that has another link, and a gap does not close on a slot with another chain hash.

## Tests

In `crates/storage/tests/storage/eviction.rs`: `bad_sector_in_an_object_is_repaired_and_an_unreadable_object_stops_no_scrub`, and the two tests with another chain. Only the case covers the real directory's `EIO`.

## Cost

During an outage of reads that lasts for minutes while the directory stays visible, about one segment a minute counts as damaged, and is adopted again afterwards. Replacing an object first reads its 256 summaries.
