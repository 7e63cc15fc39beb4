# Storage at 40 MB a second

## Problem

`cargo bench -p delmora-storage --bench storage -- peak` appends 100,000 transfers of 400 bytes a second from 10,000 members, in real time, and evicts to a directory on the same disk.
Eviction moved a segment in about 30 s while one filled in 16, so the archive grew from 1.8 GB at 45 s to 3.5 GB at 150 s. All runs here used four cores and one disk of a machine without AVX-512, at load averages of 50 to 150.

| Cause, from `perf` and the code | Change |
|---|---|
| A segment was read three times within the background budget: to verify, to upload and to compare | The upload's own bytes are checked against the extents' checksums, and a failure aborts it. The read-back is compared with each part's hash |
| One part was sent at a time, and not during the next local read | Three parts are in flight. At 150 ms a request, S3 would have carried about 30 MB a second (calculated; no slow store was measured) |
| Buffers of 8 MiB or more, which jemalloc unmaps at once, so every page faulted | Parts of 5 MiB, reads of at most 4 MiB, and no growth by doubling |
| A directory was written through the page cache: 11% of all CPU, and one fsync of a whole segment within a timeout of 30 s | Direct I/O, by the code that the simulated store now runs too. The read-back therefore reaches the device |
| The statement index hashed each body twice with a seeded XXH3 | **Reverted.** The checksum folded the SHA-256 that the block already has, and a negative count marked such a run. Earlier files opened, but after a rollback release 0.4.0 read such a run as empty, and served a statement with 13 of 1,115 transfers, which only its proof exposed. Its own gain was never measured, and the figures below include it |
| Its file searched 64 slots for each of 10,000 members | A cursor for each slot |

Rejected: hashing the parts without checking the extents would upload one wrong read unnoticed. Verifying the object's records after the upload would first replace a good object by a damaged one, and takes over 512 requests.

## Results

`--seconds 56 --period-s 14 --slots-per-segment 32 --deduplication-window-ms 60000`, alternately. CPU is in ns for each appended transfer.

| | Before | After |
|---|---|---|
| `archive-evict` | 750, 838, 858 | 228, 246, 237 |
| `cold-store-io` | 502, 586, 605 | 139, 147, 150 |
| `local-scrub`: the smaller reads alone | 217, 241, 250 | 94, 94, 110 |
| `statement-write`: the cursors alone, near the noise | 57, 59, 73 | 46, 58, 53 |
| `archive-sync`: the new checksum together with the one pass in block order | 518, 528, 571 | 340, 367, 377 |
| `index-maintain`, unchanged | 272, 282, 314 | 279, 314, 285 |
| The archive at 56 s, MB | 1,657, 1,657, 1,657 | 994, 1,326, 1,326 |
| Resident memory at 56 s, MB | 208, 183, 215 | 242, 228, 242 |
| The longest staging write with its fsync, ms | 131, 93, 117 | 153, 74, 90 |

The four changes of eviction were not measured separately, and the "after" binary also has other commits of that hour. The higher memory is probably the parts in flight and the buffers that are now reused.
With segments of 64 slots the archive stayed at 1.7 to 1.8 GB from 60 to 105 s, and the index at 0.4 GB, in one run.

Four validators, at 30,000 transfers of 400 bytes a second for 110 s, with slots of 100 ms so that segments turn over, and a window of 60 s: p99 454 ms, and 402 to 626 ms in each 5 s.
From the sixth tenth on, the largest data directory stayed at 731 to 902 MB and the mean resident memory at 154 to 167 MB. There was no violation.

## A slow bucket

The same benchmark with `--s3-endpoint`, against a local mock that takes 150 ms and carries 50 MB/s for each request, with segments of 48 slots, two cores and the test profile. One run each.

| | Three parts in flight | Three more for each waiting segment, up to 15 |
|---|---|---|
| The archive | 1,981 MB at 60 s, and 4,132 MB at 160 s | 2,476 to 3,466 MB, without a trend over 900 s |
| Resident memory; the index | | 211 to 312 MB; 340 to 560 MB |
| The longest append; the longest staging write | | 81 ms; 431 ms, on a shared disk |

The cost is up to twelve more parts in memory, and only while segments wait. Networks with small blocks keep three.

## Eviction on a busy disk

Four validators at 100,000 transfers a second on one saturated machine filled its disk in 262 s. The scrub's failing reads of old objects were suspected, but eviction has its own thread and does not depend on them.
The cause was its [priority](background-io.md): under continuous fsyncs each operation waits eight times the mean duration of one, and a segment takes several hundred small reads before its upload. The index had an exemption, and eviction none.

One validator on two cores, 40 MB a second in slots of 40 ms, so a segment fills in 10 s. Each fsync took 10 ms longer, and the cold store was a directory on the same shared disk. Runs of 80 s, with no violation.

| Eviction | Largest data directory in the fifth and the last tenth, MB | p99, ms |
|---|---|---|
| Always in the background | 2,509 and 4,274; 2,603 and 4,421; 2,799 and 4,965 | 439; 528; 2,494 |
| **Failed:** only the upload's late parts are in the foreground | 2,309 and 3,923 | 1,066 |
| Everything is, after a third of a segment's time | 2,009 and 2,921 | 1,957 |
| And no pause if a further segment became due meanwhile (chosen) | 1,943 and 2,104; 1,898 and 2,114; 2,253 and 2,493 | 943; 775; 1,453 |

The higher p99 is the cost on such a disk, and includes the work that the first row left undone. With slots of 250 ms an eviction yields for 21 s, in which the reference load needs 9 MB/s.

## A restart after a burst

The WAL holds a validator's accepted transfers of about 20 slots, and a start looks each up in the index. With groups of 4,096 keys that was one read a transfer: 1.3 GB for a chain of 0.45 GB.
A group now has 128 MiB of transfers, and a lookup of 16,384 probes or more sorts them by page. In the test, 27,500 keys took 27,894 reads before, and take under 1,000.

The largest bank's validator was killed at 200,000 transfers a second, among four with three cores each. The builds alternated.

| Seconds | Before | After |
|---|---|---|
| Recovery of the WAL | 9.5, 7.6, 9.8 | 1.9, 2.2, 2.6 |
| From the restart to the tip | 11.2, 9.3, 11.6 | 3.2, 3.6, 4.4 |

## A halt at the peak

Two of four validators froze for 20 s at 100,000 transfers of 400 bytes a second, with three cores and 4 GiB each and one shared disk. Banks resent and polled every 2 s. One run each, and no violation.

| Build | The backlog of 2 million is cleared | Repeated bytes | Largest resident memory | Longest stall with a quorum |
|---|---|---|---|---|
| With R13 | 48.7 s | 9% | 1.4 GB | 2.8 s |
| With later commits | Not by the end of the run | 19% | 1.6 GB | 4.8 s |
| With the flushed memtables kept in memory | 42.0 s | 4% | 1.4 GB | 6.6 s |

**Memory is within its limit, but full blocks would clear the backlog in 9.3 s.** They were 17 to 21% full. In the first run, reads of the index saturated the disk. In the last it was 50 to 85% busy, no validator used more than 1.3 cores,
and the link proxy, which shared four cores with the load, was late for a third of its deliveries. The limit was not isolated. With blocks of 32 MB, the sum of a validator's budgets still exceeds 4 GiB (calculated).

## Misses

- **Transfer index: 0.28 us against 0.1,** for flushes and merges alone. An entry is sorted, copied, checksummed and written once for each level, and no symbol has over a fifth of that. No remedy was tried. A larger memtable would save a level, at the cost of memory and of the replay at a start.
- **Statement index: about 0.13 us and 0.05 for its file, against 0.03.** The first figure is from a counting sort with the new checksum, which the pass in block order replaced. Its samples were on the first read of each body and on the table of members. Execution groups the same entries already, and could pass them on.
- **No hour was run, and four validators were not run at 40 MB a second:** that needs 30 GB of local segments. `bench` has no cold store that keeps only checksums, and its audit reads every block after the run.
- The scrub follows the chain's growth only up to 16 MiB a second, so at the peak its pass takes longer than the chain's age.
