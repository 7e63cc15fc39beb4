# The main job for 60 s (KB536)

**The target, a p99 of 700 ms, is missed. The cause is a disk that does not sustain the bytes that must be written.**

## Method

`scripts/profile_bench.py target/release/delmora bench healthy --signing bundle --duration 60`, on separate virtual machines of 32 AMD EPYC cores without AVX-512, with one ext4 volume without a journal.
Each series had its own machine, so only the runs of one series compare. No run had a violation. The stores use direct I/O, so the page cache and write-back were not sampled.

## Where the time goes

One run of 56bb3781, with a p99 of 4,586 ms. The limit of a request is propagation alone: p50 317 and p99 486 ms ([time-breakdown.md](time-breakdown.md)).

| | First 35 s | Last 15 s |
|---|---|---|
| A request, typical / slowest 1%, in windows of 5 s, ms | 425-459 / 592-661 | 2,431-3,652 / 4,675-5,425 |
| Times the limit | 1.4 / 1.3 | 10 / 10 |
| Computing: cores of 32, with the testbed and the kernel | 21-24 | 25-29 |
| Disk: written MB/s | 439-480 | 316-369 |
| Mean write request, ms; flushes a second | Under 2; 1,900-2,500 | 13-22; 100 |
| Written by the WAL's thread (staged batches); the index's (tables and permanent log); the archive's; statements, MB/s | 237; 149; 26; 11 | 240; 68; 23; 12 |
| Waiting for a core: threads of verification; of the network | 5-12; 6-10 | 32; 22 |
| Waiting for | Messages in flight | Fsyncs: 143 ms on average over the whole run |

Over the whole run the mean slot had its proposal after 374 ms, the prepare vote after 389, the commit vote after 546, the certificate after 724 and finality after 857.
The quantiles by validator and the time of sending were not measured. All validators share the disk, and so are late together.

## The limit

| For 100 validators at 15,000 transfers a second | MB/s |
|---|---|
| Batches, about 148 bytes a transfer, written once | 222 |
| Permanent log, 52 bytes for each random id | 78 |
| Index, 46 bytes | 69 |
| Votes, records, tables, catalogs and statements | About 50 |
| **Least, with the released formats** | **About 420** |
| The index's first level of merges, from 30 s on | 69 more |

The disk alone, with 100 Python processes that append and fsync eight times a second. One run each; all but the first and fourth add three small overwrites with fsyncs to each append.

| Offered | An append and its fsync, ms | Slow periods |
|---|---|---|
| 465 MB/s, 60 s | 1, and 13 to 106 when slow | From 18 to 51 s |
| 479 MB/s, 60 s | 1, and 23 to 50 | At 18 s, and from 39 to 57 s, at as little as 388 MB/s |
| 318 MB/s, 60 s | 1, and at most 9 | Hardly any |
| 1,000 MB/s, 30 s | 2, and 250 | From 7 to 24 s, at 490 MB/s |
| 478 MB/s into preallocated files, 48 s | 1, and 18 to 37 | From 18 to 33 s |
| 475 MB/s of overwrites, 30 s | 1 | None |

So after several GB of new data the disk has periods of 15 to 30 s in which it takes 320 to 490 MB/s. Delmora's latency rose exactly in such periods, and when the deferred work followed them on a machine with few spare cores.
At `--rate 10000` the p99 stayed under 600 for 45 s, and was 829 overall. A run on tmpfs would have isolated the disk, but `bench` refuses that.

## Remedies

The p99 of each run, in ms. Unchanged code had 1,843, 4,580 and 4,586 in the first series, and 1,428, 1,147 and 1,611 in the third.

| Remedy | Series | p99 | Verdict |
|---|---|---|---|
| No local scrub | 1 | 5,506 | The earlier guess was wrong: its reads are not the cause |
| A: the index pauses in proportion to the time that foreground writes take, until 75% of its slack is used | 2 | 2,097, 3,476 | |
| B: A, and memtables take three further flushes | 2 | 1,097, 3,253 | |
| C: B, and the scrub and statements pause too | 2 | 3,902, 1,617 | |
| C with three times the pause | 2 | 2,670, 1,371 | |
| C, and the fsync of staged batches runs beside the WAL's | 2 | 1,976, 1,903 | Not kept; see below |
| B with two further flushes in the memory of large merges, D and E; alternated with the unchanged code | 3 | 3,556, 1,032, 2,094 | **Not kept.** The slow period's p99 fell from about 1,200 to 950, but the catch-up after it saturated the cores |
| D: WAL files grow by 256 KiB, so most fsyncs write no inode | 3 | 588 to 606 in the first 15 s, against 587 to 635 | 13% fewer write requests, for 19 MB/s of zeros that are then overwritten |
| E: a flush of the permanent log leaves no small file to rewrite | 2, 3 | | The index's thread writes 119 to 121 MB/s in the first 15 s, against 122 to 124 |

D and E were measured only beside the others, in the seconds before those act. **What stands in the way:** even with the index almost paused, a slow period has a p99 of 800 to 1,100. Meeting the target on this disk takes about 320 MB/s, and so formats that store an id once instead of three times.

## Slow fsyncs (KB14)

A group with batches waits for two fsyncs, the segment's and then the WAL's, and on average for half of the previous group: three in all. An experiment ran the two side by side.
Four validators on two cores of a busy machine, debug builds, `sync_delay_ms = 250`, blocks of 400 kB and 5,000 transfers a second for 25 s, alternately:

| | In sequence | Side by side |
|---|---|---|
| From the core's request to its confirmation, ms | 724, 749, 738 | 370, 366, 373 |
| Finalized a second | 3,170, 2,915, 3,728 | 4,691, 4,135, 4,651 |
| p99, s | 16.4, 17.5, 18.3 | 4.2, 8.1, 4.9 |

**It is not kept.** A power loss could then leave a durable vote beside a torn batch, which looks like a batch that was damaged after its vote was sent. Counting that as lost state could halt the chain after a common power loss, and dropping the vote could sign twice.
A safe version needs a core that keeps such a vote without repeating it. Staging the next group during the WAL's fsync is safe, but would save only a sixth (calculated), and was not built.

## Single signatures

They saturate the cores: 28 to 29 of 32, of which verification takes 11 to 14 while 100 to 150 of its threads wait. An fsync takes 9 to 13 ms on a quiet host, so storage is not the limit. No remedy was tried, and 0.4.0 was not run again.
