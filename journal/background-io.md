# Background I/O

## Problem

On a disk with little spare bandwidth, the p99 of 0.2.0 rose after about 50 s. The first index merge, the scrub's second pass and a new segment came together on all validators,
and the WAL's writes queued behind them. The archive then lagged, staging stopped, and every batch was written twice, which kept the disk saturated.

## Options

| Option | Verdict |
|---|---|
| A configured rate | Not built: no default suits both 7 MB/s and 2 GB/s, and a wrong one fails silently |
| `ioprio_set` | Not built: it needs the BFQ or deadline scheduler, and a throttle in the hypervisor ignores it |
| Small operations that yield to running writes, and pause for their own duration (chosen) | It adapts to the disk, and needs no setting |

A fixed limit on the yield, 250 ms, was the first idea. Under continuous fsyncs it would leave even a fast disk 1 MB/s, less than the flushes need. The limit is eight times the mean duration of an operation instead.

## Measurements

`cargo bench -p delmora-storage --bench storage -- slow-disk --megabytes-per-second RATE`: seven ledgers, 120 s at 15,000 transfers a second, and a disk that serves one request at a time. The figure is the delay of
a slot's three fsyncs at the fifth fastest ledger, p50 / p99 in ms. Each row adds one change to the row above. One run each, a debug build, at load averages of 40 to 105.

| Change | 12 MB/s | 7.5 MB/s | 5.5 MB/s | Blocks written twice, at the three rates |
|---|---|---|---|---|
| 0.2.0's storage | 96 / 430 | 1,547 / 13,067 | 14,359 / 75,630 | 7, 151, 167 |
| One budget | 81 / 167 | 146 / 400 | 224 / 941 | 9, 9, 21 |
| Own periods of merges and scrubs | 82 / 162 | 144 / 372 | 233 / 874 | 9, 9, 37 |
| The next segment opens early, and executed blocks do not count as unused batches | 82 / 127 | 144 / 179 | 229 / 376 | 2, 2, 14 |

- The budget is nearly all of the gain. The phases are within the noise here: once a merge yields, it hardly matters that the others run theirs. They stay for the merges of a full index, which last minutes.
- Two of the blocks are the first ones, before any segment exists. At 5.5 MB/s a commit lags by more than the tail's 16 MiB at times.
- The budget defers work and removes none. Of about two due merges, 2.3, 1.1 and 0.1 completed. At the two lower rates the index falls behind until it is overdue, and then takes the disk as before. Such a disk is too slow for this load.
- Four ledgers at 12 MB/s for eight minutes had 83 / 124 ms, and completed nine merges each.
- A block's own 750 kB take 62, 100 and 136 ms at these rates, so the p50 is within 1.7 times the limit.

## What failed

- A phase for evictions, by evicting up to one segment early, broke the rule that segments within the budget stay local. It was removed; eviction only shares the budget.
- Opening the next segment always left an empty file on idle validators. It now opens only while batches are staged.

## Block summaries

A summary needs the block's size and counts. The record's body has the lengths of its staged batches and the outcomes, so no format had to change. With `ledger --staged --slots 300`, in a debug build at a load average
near 60, a summary of a 750 kB block took 1.0 ms, against 5.1 ms for reading the block. A restored block has its batches in the body; they are then read but not decoded.
