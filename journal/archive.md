# The archive's second format

## Problem

A review of the first release found five faults with three causes.

- Checksums covered content but not identity, so another network's cold object was served as finalized.
- The newest segment was the only record of the chain's end. Its deletion went unnoticed and then stopped every start, and a start listed all segments.
- Damage was a set of single slots in memory. Only a read found it, repair took a second a slot, and cold objects were never rewritten.

Protocol version 2 also has a chain state that the last links cannot reproduce, and a state sync leaves old slots missing.

## Where the chain state is stored

| Option | Result |
|---|---|
| A snapshot in each segment, and a replay at the start | Not built: up to 256 blocks, or 192 MB, to replay. One damaged block rolls the chain's end back behind the pruned WAL and the index. |
| A snapshot in the segment with each commit | Not built: 0.5 MB twice a second at 10,000 members, kept for ever. |
| One catalog file per commit, alternating between two | Not built: it saves an fsync, but one flipped bit then loses a commit that the WAL was pruned for. |
| Both catalog files in each commit (chosen) | A start reads no block for the state, and any segment can be lost. Three fsyncs a commit instead of two. |

Since the catalog is the commit point, records and their table share one fsync. The catalog is rewritten whole: a calculated 60 kB/s with 200 members and 2 MB/s with 10,000.
Opening took 36 ms after 3,456 slots and 42 ms after 345,600.

## Binding version 1 segments

Version 2 seeds each table's checksum with the network and the file name. For version 1, verifying a commit certificate would need no state, but storage has no keys and
the certificate does not cover the outcomes. Comparing only neighbours fails when all objects are foreign. So each segment's last chain hash is derived from the last version 1
link downward, or from the genesis upward if a segment in between is lost, and cached.

## Gaps

Skipped and damaged slots are one list of ranges, filled newest first, because the parent hash of the slot above verifies each block. Adoption is the same walk over the validator's
own files. It reads a segment's table and two blocks instead of all 256: reading a year of blocks at 100 MB/s would take 11 days.

An object cannot be patched. Repairs go to a local file of the same name, which eviction completes from the object and uploads.

## Scrub

One pass over blocks would find a deleted object as slowly as a flipped bit, so a second pass reads only tables. The rate of 2 MiB/s is a choice, not a measured optimum:
100 validators on one disk then read 200 MB/s.

## What failed

- Uploads first refused a file with a bad sector. Random fault injection put one into unused space, and that segment could never be evicted. Bad sectors now read as zeros, and checksums decide.
- Eviction first rewrote the table and converted version 1 files before an upload, which cannot work on a full disk. An intact file is now uploaded as it is.
- Eviction treated every local file of a cold segment as a repair, and so replaced intact objects: after a restart from an old disk, whose last segment is partial, and when peers
  filled a gap before the adoption step. `validator_recovers_from_peers_and_adopts_its_cold_store` failed once under load; both cases reproduce without threads. No block was lost.
  Making peers wait for the adoption would fix only the second case, and would make repairs depend on the cold store. Eviction now verifies an existing object and keeps it, at the cost
  of one read and one access check for each new segment. An object with the local file's own table is still uploaded again, since it may be an upload that failed before its last fsync.

## The scrub recreated an evicted segment

`segment_that_is_copied_back_counts_as_local` failed in 3 of 240 runs, six at a time on four cores: a local file existed again after its eviction. A commit writes a segment's two tables one after the other. The scrub read them between the two writes
of the segment's last commit, asked only afterwards whether the segment was complete, and so took the older table for damage. Its repair reads every block at the lowest priority. The eviction overtook it, and the repair then created a file with empty tables.
No data was at risk, and the next eviction step removes such a file, but at the peak the needless repair reads 2.5 GB.

With a trace, exactly the 3 failing runs of 480 began that repair, each for a segment that was incomplete before the read. The scrub now asks before it reads, and 480 of 480 runs pass. [A test](bugs/kb566-scrub-recreates-an-evicted-segment.md) now forces this interleaving.

## Measurements

`cargo bench -p delmora-storage --bench storage --profile simulation -- ledger ARGUMENTS`, one run each on ext4, on a busy 32-core AMD EPYC virtual machine:

| Arguments | Block | Opening, median | Read a summary | Read a block | Restore it |
|---|---|---|---|---|---|
| `--slots 600 --restarts 5` | 750 kB | 88 ms | 0.5 ms | 2.3 ms | 6.5 ms |
| `--slots 345600 --transfers-per-slot 10 --restarts 11` | 2 kB | 42 ms | 0.3 ms | 0.4 ms | 1.1 ms |

With `slow-disk --megabytes-per-second 12`, a slot's three fsyncs under the reference load take 82 ms at p50 and 127 ms at p99. With 7.5 they take 144 and 179 ms, and merges fall behind.
