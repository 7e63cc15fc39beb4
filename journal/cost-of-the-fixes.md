# Cost of the correctness fixes

[docs/performance.md](../docs/performance.md#cost-of-the-correctness-fixes) has the current figures. These earlier comparisons used the same method:

| `delmora bench` | Figure | 0.3.1 | `772724e` |
|---|---|---|---|
| `healthy --validators 16 --duration 20 --signing bundle` | p99, ms | 531, 528, 535 | 528, 532, 532 |
| `single-halt --validators 8` | Backlog cleared, s | 9.0, 8.5, 8.5 | 8.2, 9.3, 9.8 |
| | Largest memory, MB | 507, 490, 486 | 363, 400, 384 |

| `delmora bench` | Figure | 0.3.1 | `40cecaa` |
|---|---|---|---|
| `healthy --validators 16 --duration 20 --signing bundle` | p99, ms | 535, 531, 531 | 534, 535, 535 |
| `single-halt --validators 8` | Backlog cleared, s | 8.5, 11.3, 9.2 | 10.6, 7.8, 8.8 |
| | p99 until all are at the tip, s | 6.1, 6.4, 5.9 | 7.8, 6.8, 7.1 |

## The main job after release 0.5.0

`delmora bench healthy` with 100 validators on 32 cores without AVX-512, alternately. [The disk](main-job-disk.md) sets the p99 of 60 s, so its spread hides any small cost.

| | Figure | 0.5.0 | `56bb3781` |
|---|---|---|---|
| `--signing bundle --duration 60` | p99, ms | 3,911, 1,536, 3,176 | 1,843, 4,580, 4,586 |
| | p99 of each 5 s in the first 15 s | 598 to 643 | 592 to 628 |
| | Cores | 21.5, 21.1, 20.8 | 20.7, 20.9, 20.9 |
| `--signing single --duration 20` | Finalized a second | 8,583 | 7,567 |

The fixes of overload followed, on a contended host. † marks a run whose virtual CPUs waited 215 to 371 s for it; the others waited 11 to 64 s.

| | Figure | 0.5.0 | `acf525c6` |
|---|---|---|---|
| `--signing single --duration 20` | Finalized a second | 6,674†, 8,814, 7,822 | 10,556, 8,848, 8,771† |
| `--signing bundle --duration 60` | p99, ms | 6,358, 4,751 | inf†, 12,803† |
| | Finalized a second | 13,650, 14,193 | 11,103†, 13,274† |

**A regression with bundles is not excluded.** The first run of `acf525c6` had a p99 of 585 to 613 for 30 s. Then a write took 36 to 82 ms for 15 s, longer than in any run of 0.5.0, and transfers were still unfinished at the end, with most cores idle. That was not traced.

## The second pass of fixes

`delmora bench healthy --signing bundle --duration 20` with 100 validators on 32 cores, alternately. No run had a violation or an unfinished transfer.

| | `f4c36efc` | After the fixes |
|---|---|---|
| p99 of four pairs (the product code of `d26bd610` and `d203d3b8`, merged), ms | 733, 668, 652, 1,077 | 1,099, 979, 1,081, 591 |
| p99 of ten pairs (`8895c2dc`), ms | 630, 596, 599, 592, 708, 600, 610, 595, 896, 612 | 593, 590, 595, 656, 635, 597, 603, 608, 1,068, 5,106† |
| Median p50 of the ten, ms | 430.5 | 429 |
| Median of the largest memory, MB | 114 | 123 |

The medians of the ten pairs' p99 are equal, at 605 ms. The two runs near 1 s, one of each build, were slow only in their last three seconds, and their fsyncs' p99 was in the bucket of 200 or 250 ms instead of 15 to 30.
The new build had five of the seven runs of 890 ms or more, so **more frequent spikes are not excluded.** The memory was higher in every pair; KB950's index entries are the probable cause.
