# Memory

## Budgets

In 0.2.0 the API's 384 MiB, the filters' 384 MiB and the pool's 448 MB exceeded the 1 GiB that the docs stated, and nothing summed them. `crates/node/src/memory.rs` now lists each bound, and a test requires less than 1 GiB.

| API / filters, MiB | Sum | Cost |
|---|---|---|
| 384 / 256 | 1,120 | Too much |
| 384 / 160 | 1,009 | 540 written bytes a transfer at 1.3 billion ids (calculated), near the target of 600 |
| 256 / 256 (chosen) | 992; 999 with the final credit | 420 written bytes instead of 360 (calculated), and 1,920 connections instead of 3,072 for one client. At first `max_connections` stayed 4,096: the memory limit then closed a health probe, which was larger than the idle connections |

With the lower limit, the test of 400,000 small requests at once failed at 521 MiB. The limit was not the cause. Reading was meant to yield after 4 KiB, but the HTTP/2 library reads again after each request that it
accepts, so one poll decoded a whole socket buffer, and all connections did so before a closed one was dropped.

| Peak resident memory, MiB; debug build, load averages of 45 to 120 | |
|---|---|
| Limit of 384 | 561, 338, 391, 398 |
| Limit of 256 | 521, 331, 273 |
| Limit of 256, and only a new poll renews the quantum | 164, 172, 174, 174 |

## Growth in the first five minutes

Memory grew 1.3 to 1.4 times in five-minute runs with rolling restarts. Two runs of 0.2.0 separate the causes: four validators at 15,000 transfers a second, of which validators 1 and 2 were killed for 10 s, at 60 and 120 s.
The second run set `MIMALLOC_ARENA_PURGE_MULT=0`, so that the allocator returns free pages at once. Anonymous resident memory in MiB:

| Validator | At 40 s | At 160 s | At 280 s | Pages returned at once: 40 s | 160 s | 280 s |
|---|---|---|---|---|---|---|
| 3, never restarted | 121 | 153 | 157 | 62 | 90 | 87 |
| 0, never restarted | 134 | 190 | 185 | 71 | 115 | 107 |
| 1, restarted | 122 | 181 | 180 | 65 | 125 | 120 |
| 2, restarted | 116 | 170 | 175 | 63 | 102 | 106 |

- It is no leak, and restarts are not its main cause: validators that never restart grow 1.3 and 1.4 times too, and all level off after about 160 s.
- The allocator's free pages are a nearly constant 53 to 78 MiB. They double the level, and explain a third of the growth at most. They are kept on purpose ([one-machine-overload.md](one-machine-overload.md)).
- The rest, 25 to 55 MiB, remains when pages are returned. The index's filters take 2.25 bytes an id, which is 8 MB of it (calculated). They go on growing for one window, as in the hour-long runs that levelled off.
- The remainder is 17 and 28 MiB without a restart, and 35 and 47 with one. It stays once it is reached. It was not traced to an allocation. Tables that keep their peak capacity and partly used pages are the likely cause.

## The growth was the allocator's

The guess above was wrong. A temporary allocator wrapper sampled one allocation for every 128 KiB, with its stack, on a validator of `soak` (`4effdef`; [long-runs.md](long-runs.md) has the machines).
In ten minutes its live heap went from 44 to between 62 and 69 MB, of which the index's filters added 11. Its anonymous resident memory went from 134 to 274 MB. In `one-hour`, without a restart, that of four validators averaged
167, 203, 237, 246, 251 and 256 MB in consecutive five minutes.

So three quarters were pages that mimalloc held. Our reading is that each of 36 threads has pages of its own for each size class, and that a page which is placed on recently freed memory is resident as a whole. That was not verified.
Eight validators of one network then ran different allocators, at 15,000 transfers a second with a window of 60 s. Anonymous resident memory in MB, one validator each:

| Allocator | 0 to 20 s | 180 to 200 s |
|---|---|---|
| mimalloc, pages returned after 40 s, as before | 97 | 196 |
| The same after 10 s, with a collection every 100 slow allocations instead of 10,000 | 97 | 172 |
| Ranges of 512 KiB or more returned at once | 74 | 125 |
| All pages returned at once | 53 | 73 |
| jemalloc, eight arenas | 63 | 90 |
| jemalloc, one arena | 57 | 78 |
| jemalloc, two arenas and a background thread (chosen, `4522b56`) | 63 | 98; 84 just before |

- Returning all pages at once is smallest, but then each new buffer takes page faults, which cost up to 36 microseconds each [on one machine](one-machine-overload.md). jemalloc keeps its pages for 10 s.
- The three settings of jemalloc are within the noise. A fixed number of arenas keeps the memory independent of the core count, and the background thread returns the pages of an idle validator.
- CPU time was the same within the noise, about 0.3 cores. On one machine with 32 cores and load averages of 45 to 56, four validators at 38,000 a second took 2.15, 2.38 and 2.22 cores with mimalloc,
  and alternately 2.25, 2.40 and 1.99 with jemalloc. Their peaks were 214, 221 and 204 MB against 156, 140 and 144, and the p99 826, 760 and 786 ms against 1,113, 651 and 778.

## Under a memory cap

Four validators of a release build ran under `prlimit --data`, which makes the kernel refuse private writable memory beyond the limit. Two were paused, and the first got the clients of all memory cases together, over TLS:
20 members that fill the pending quota and send each request twice, 18 unread responses to requests of 8 MB with long invalid strings, 18 HTTP/2 connections with 1,500 heads of 440 fields each, and 32 slow or stalled block streams.
It was then restarted eight times in the halt, by SIGTERM and SIGKILL in turn, with those clients after each start. One run each; peaks in MiB.

| Limit | Phase | Pending | Charged to clients | Data segment | Resident | Result |
|---|---|---|---|---|---|---|
| 1,024 | The halt | 31 | 238 | 446 | 296 | Runs |
| 1,024 | Each of eight restarts | 31 | 197 to 201 | 171 to 177 | 91 to 92 | Runs. It answers submissions with 503, so this load is lighter |
| 1,024 | 45 s after the halt | 0 | 198 | 213 | 126 | Runs |
| 320, the control | The halt | | | 312 | 205 | Aborts: `memory allocation of 386 bytes failed` |

This limit counts neither socket buffers nor the page cache. A control group would, but the machine's memory groups were not ours to change. The chain was new, so the index used little of its 365 MiB, and no peer was faulty.

## The last 11 MiB

A validator still grew from 107 to 125 MiB in 210 s, of which the filters explained 7. jemalloc's heap profiler (`--features tikv-jemallocator/profiling,tikv-jemallocator/stats`) ran on `bench healthy --validators 4 --duration 240`, once.
The mean resident memory in each tenth was 112, 120, 122, 124, 125, 126, 126, 129, 130 and 133 MB. One validator's live heap in MB, as the mean of its dumps in each quarter:

| Allocated by | First | Second | Third | Fourth |
|---|---|---|---|---|
| The filters of merged tables | 0.7 | 2.8 | 5.3 | 7.2 |
| `Pool::remove_expired` | 0.4 | 2.8 | 3.1 | 2.0 |
| API connections | 8.9 | 9.7 | 9.7 | 10.1 |
| All but those filters | 55.1 | 58.1 | 59.1 | 56.8 |

There is no leak: a second validator had 54.0, 54.4, 54.8 and 56.3 MB beside those filters. The rest is 1 to 4 MB of tables that reach their size in the first two minutes, and free pages that jemalloc keeps for 10 s.
Those were 20 to 45 MB and follow the recent peaks, such as a merge or a late slot. Nothing was changed: a shorter decay would lower the level by page faults, which the peak cannot afford ([storage-at-the-peak.md](storage-at-the-peak.md)).

## The budgets with blocks of 32 MB

Their sum was 5,428 MiB, and the peak setting has 4,096 (KB460). No run has exceeded 1.9 GB, since no load fills them all at once.

| Budget, MiB | Before | After | Change, or why there is none |
|---|---|---|---|
| Batch pool | 1,221 | 1,221 | It follows the credit, which a halt's backlog needs |
| Clients | 977 | 977 | It also sets the number of connections |
| Peer messages | 801 | 618 | The sync lane holds 6 full blocks instead of 12 |
| Index | 795 | 795 | Half of it keeps flushed memtables, which ended a [collapse](time-breakdown.md#the-second-run) |
| Pending transfers and cached blocks | 767 | 767 | |
| Block downloads | 626 | 504 | Range sync holds 8 full blocks instead of 12 |
| Archive | 202 | 171 | A commit no longer copies its batches |
| The sum, with the WAL and the fixed part | 5,428 | 5,092 | |

The rows are calculated, and the sums are from the log. The smaller windows still [fill the link](sync.md#the-return-of-a-region-at-the-peak) with blocks of 10 MB; a catch-up through full blocks was not measured.

Three further cuts were considered and not built. Two downloads of old blocks instead of four would save 130 MiB, and half the flushed memtables 215. The API's recent blocks usually share 122 MiB with the pool, but not after a range sync.
Together they leave 4,625 MiB, so the target needs a smaller pool or fewer clients, whose cost in throughput is unknown.

One budget for clients and pending transfers would save 488 MiB more, and leave 4,137. It was not built either, since it still misses the target, and a halt would then take the memory of connections and responses.
A smaller budget for clients has no room: in a halt on 100 machines, a validator with 1,800 small banks used up to 684 of its 977 MiB, before [their open requests were bounded](bugs/kb682-shared-validators.md).
