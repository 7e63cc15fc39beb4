# Transfer index

## Problem

With random ids, [the first index](#the-first-index) paid a serial read and a page rewrite for each id: 19 µs and 2,019 written bytes after six minutes, and 2,300 transfers a second once it
outgrew memory. It grew for ever, and one flipped bit rebuilt it from slot 1. A window is 3.9 billion ids, and a validator has 1 GiB.

All timings below are from a shared 32-core virtual machine with a load average of 15 to 70 unless stated. Counts do not depend on that.

## Roofline

A 1% filter needs at least 6.6 bits an id, and 400 MB are 2.5 bits at 1.3 billion ids. So a new id costs about one read, and that read's CPU time is the floor:

| Direct read of 4 KiB | CPU µs, load average 6 | Load average about 25 |
|---|---|---|
| `pread` | 25.0 | 30.2 |
| io_uring, 8 / 38 / 256 at once | 5.7 / 3.3 / 3.1 | 8.2 / 5.0 / 5.0 |
| io_uring, 250 at once with pauses of 4 ms | | 5.9 to 6.9 (load average about 55) |

An entry is 40 bytes, written at least twice: live, and as history. To keep one read, all but one run need filters. 400 MB cover about 250 million entries besides the root, and staggered shards
are half full on average, so 1.3 billion entries are rewritten once per 500 million insertions.

## RocksDB

Version 11.8.1 with the same 13-byte keys and 27-byte values, no WAL or compression, direct I/O, aligned 4 KiB blocks, 10-bit filters and indexes in memory, and sorted batches of 3,750 through `MultiGet`.
One run each, growing to the size by a third or more. It dropped no dead entries and wrote no history, which favours it.

| Ids | Compaction | Reads | Written bytes | Write path, µs | Lookup, µs | RSS, MB |
|---|---|---|---|---|---|---|
| 15 million | Leveled | 0.030 | 113 | 3.3 | 1.7 | 148 |
| | Universal | 0.053 | 49 | 3.1 | 2.8 | 128 |
| | Universal, memtable of 8 MB instead of 64 | 0.139 | 157 | 2.7 | 7.6 | 111 |
| 100 million | Leveled | 0.050 | 342 | 6.0 | 3.8 | 280 |
| | Universal | 0.078 | 118 | 4.1 | 5.4 | 273 |
| 100 million, last level without filters | Leveled | 1.03 | 289 | 5.5 | 48.6 | 170 |
| | Universal | 1.06 | 118 | 4.2 | 53.4 | 184 |

Our write path takes 0.4 µs at 10 million ids and 0.7 at 100 million, six times less. Our totals, which are in real time with cold caches while RocksDB's are not, are 2.7, 4.2 and 8 to 11 µs against
5.0, 9.5 and 54. That last ratio is unfair: this build of RocksDB has no io_uring. With it I estimate 12 to 13 µs, so the lead would be only 1.3 times where reads dominate. RocksDB's universal compaction also
writes half as much. The other reasons for our own design: 100 young validators cannot afford 3 µs and 110 MB each, RocksDB cannot run on the simulated disk, and it neither repairs a page nor
hands dead entries to history. RocksDB was not run at 1.3 billion ids.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Finding a page | Fence pointers: 45 to 340 MB at 3.9 billion ids. A page number computed from a secret hash: no memory, 8% empty space, 3% second reads | Computed. A cold table also needs just one request |
| Order of tables | Sequence numbers, or entries that order themselves | The latter: loads, repairs and merges commute |
| Repair | A local copy of the key lists: twice the disk, and a scan of a window for one page. Parity: 3% | Parity, then key lists derived from blocks or sent by peers |
| Superseded updates | Keep the newest; keep all | The first and last of each window. With only the newest, history misses an extended id. With all, a member can fill a page |
| Time-ordered ids | A second structure; a latest time for each table | The time: no reads, but the same writes as random ids, where the first index wrote 77 to 97 bytes |

## Each change by itself

CPU µs a transfer at 38,000 a second with one read each, in alternating runs:

| Change | Before | After | Kept |
|---|---|---|---|
| Load filter blocks in groups, and cache filter results for execution | 9.6, 11.1, 11.0 | 8.9, 9.3, 10.8 | Yes |
| A ring for each thread, with `DEFER_TASKRUN` | 8.9, 9.3, 10.8 | 8.5, 8.8, 9.3 | Yes |
| Registered buffers | 10.1, 8.4, 8.6, 10.1 | 8.4, 8.1, 8.6, 6.2 | No: the gain is uncertain, and validators of one user share the locked-memory limit |
| 64 reads at once instead of 256 | The same runs | 9.0, 8.7, 6.2, 9.4 | Yes, see below |

Limiting root merges to a third of an expiring index cut the peak disk use of a 5-minute window from 0.56 to 0.36 GB, and its written bytes from 194 to 150.

## What failed

- Four validators on one busy disk had a p99 of 7.3 s. Groups of 256 reads overflowed the device's queue of 256, so io_uring moved them to kernel threads, which took 5 s of CPU in 28 s. A late prefetch could also repeat
  execution's reads. With groups of 64 and one lock for both, those threads took 0.15 s, and the p99 was 1.6 s while other benchmarks used the disk. The two changes were not measured separately.
- Without those benchmarks, the p99 with a read for each id was 560 ms at 15,000 a second, against 535 and 554 with empty indexes. At 3,750 a second, alternating: 531, 520, 545 against 521, 537, 525.
- The model test found a wrong answer: history ordered entries by their stored bytes, which start with the hash, and adopted tables have another hash key.

## Measurements

```sh
cargo bench -p delmora-storage --bench index -- steady-state --ids 100000000 --windows 1.2 --memory-limit-mib 1024
```

The benchmark prefills a window, runs at full speed and then in real time, and checks every answer. Figures are per transfer and for the index alone, with `--filter-memory-bytes 402653184`.
Each row is one run on ext4, on a busy 32-core AMD EPYC virtual machine.

| Ids | Reads | Written bytes | CPU at 15,000 / 38,000 a second, µs | Peak memory, MB | Peak disk, GB |
|---|---|---|---|---|---|
| 10 million | 0.011 | 144 | 2.9 / 2.7 | 78 | 0.84 |
| 100 million | 0.030 | 260 | 4.4 / 4.2 | 294 | 8.2 |
| 1.3 billion, `--windows 0.001`: no shard merge | 0.95 | | 10.8 / 10.2 | 439 | 59.9 |
| 1.3 billion, `--scale-divisor 20 --windows 0.8` | 1.05 | 360 | | | 20 × 3.7 |

With `--time-ordered` a transfer costs 0.001 reads. `load --ids 100000000` loads 3.0 million entries a second on two cores, and writes 71 bytes for each; at 3.9 billion ids it writes 209.

# The first index

Every validator inserts and looks up 15,000 keys a second. Its whole CPU budget is 8.7 microseconds a transfer, of which the signature takes about 3.

Single runs on a machine that was also compiling, so only the order of magnitude counts:

| Store, one entry per key | Ascending ids, ns | Random ids, ns | Peak memory, MB |
|---|---|---|---|
| fjall, inserts | 9,086 | 15,448 | 69 to 200 |
| fjall, sorted bulk ingestion | 7,935 | 11,153 | 13 to 21 |
| redb | 1,722 to 2,048 | timed out | 24 |

All are too slow, so the index stores pages of 100 sorted entries, as rows of SQLite, behind recent entries in memory, at first in hash tables. That divides the store's
operations by 100 for ascending ids. In a profile of 100 validators, the flush thread took 2.3% of the machine and the ledger thread, which also hashes outcomes, 2.9%:
0.5 and 0.6 microseconds a transfer.

## Sorted vectors and an append-only page file

The hash tables cost a cache miss per operation and a sort per flush. SQLite wrote each page twice, to its log and to the database, and rewrote each member's last
page in every flush. Recent entries are now one sorted vector per partition, and ascending UUIDv7 ids go to a file that is written once, with direct I/O.

The ledger benchmark, on the parent of that change and on the code after the review below, alternately, with a load average of 50 to 97 on 32 cores. Per transfer:

| Ids | Code | Append, ns | Flush, ns | Flush, bytes written |
|---|---|---|---|---|
| UUIDv7, 720 slots | Before | 489, 580, 578 | 477, 380, 481 | 108, 91, 99 |
| | After | 265, 307, 229 | 179, 175, 133 | 60, 56, 54 |
| Random, 240 slots | Before | 7,643, 7,319, 7,833 | 3,340, 3,610, 3,275 | 654, 588, 687 |
| | After | 4,302, 4,283, 3,613 | 1,752, 1,642, 1,616 | 358, 289, 445 |

So the change more than halves the CPU for UUIDv7, from 1.0 to 0.43 microseconds. Its two parts were not measured separately. The size stays at about 41 bytes a transfer.

The bytes written are not flat: 77 a transfer over 1,440 slots and 97 over 14,400. The likely cause is that each member's ranges come to end in a different leaf of
SQLite's B-tree, which every flush rewrites; that was not verified. Random ids remain the weak case, at 19 microseconds and 2,019 bytes over 1,440 slots.

## Review

| Question | Result |
|---|---|
| Can a valid page give a wrong answer? | **Yes.** Pages were identified by offset, partition and range. Flush boundaries are random, so another flush can leave a different valid page at that offset: one that failed, or one from before a rebuild. With such a page a test applied a duplicate. SQLite now stores each page's checksum. |
| An unreadable sector in the page file | **Failed every append that needed the page, for ever.** It now starts a rebuild. No test injects `EIO`. |
| Power loss | By reading: the page file is fsynced before the commit that refers to it, and a start truncates the rest. A test restores an older database beside a newer file. |
| Full disk | A test raises a file size limit in steps, so that flushes fail at many offsets of both files, with restarts between. No defect. |
| No direct I/O | The storage tests pass with `TMPDIR` on ramfs, which refuses `O_DIRECT`. |

## Native AIO instead of io_uring

Containers deny io_uring by default, and an aged index then sustained under half of 38,000 transfers a second. The fallback started 16 threads for every 64 reads.

| Option | CPU for each transfer, µs | Behind after 12 s, s |
|---|---|---|
| io_uring | 13.4, 11.4, 13.6 | 2.4, 0.5, 1.1 |
| Threads, with io_uring denied | 229, 205, 208 | 73, 63, 60 |
| Native AIO, with io_uring denied (chosen) | 12.3, 13.8, 13.6 | 3.3, 2.7, 0.8 |

The command was `steady-state --ids 20000000 --filter-memory-bytes 4000000 --windows 0.001 --rates 38000 --seconds 12`, which reads 1.05 pages a transfer, in a debug build, alternated, with a seccomp filter. The load average
was 40 to 60 and other jobs used the disk, so no variant quite kept up. AIO costs the same and is allowed by default, so it replaces io_uring. A pool of threads was not built: it would still cost a `pread` for each page, 25 to 30 µs.
