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
