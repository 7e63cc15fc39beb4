# What the testbed records

## Problem

The same checker has to serve one machine and 100. A 30-minute run has 27 million transfers and 5.4 GB of blocks, and its
records should be collectable in a few tens of megabytes. Observation must also cost the validators little: on one machine they
have 13 cores together.

## Options

| Option | Size for 30 s of the reference load | Result |
|---|---|---|
| One record per transfer (id, arrival, completion, slot) | About 13 MB (calculated at 28 bytes each) | Not built: 750 MB for 30 minutes |
| Histograms only | Small | Not built: no exactly-once check, and no p99 for an interval chosen afterwards |
| Ranges of sequence numbers, postcard and zstd | Load 741 kB, audit 91 kB, largest bank 17.8 kB, observer 4.2 kB | Built first; 44 MB of load records for 30 minutes |
| The same, with times, slots and sequence numbers as differences | Load 280 kB, audit 30 kB, largest bank 7.2 kB, observer 3.7 kB | Chosen |

The sizes are from one run each on 4 validators with the reference delays. The observer gains little because most of its file is hash prefixes and metric names.

Ranges work because the arrival schedule is a function of the seed, so the report regenerates every arrival time, and because each
generated transfer carries its run and sequence number in `debtor_account`. An auditor reads the blocks on the machine that has them
and writes ranges too. The id cannot carry the sequence number, since random ids must stay possible.

During a run the observer follows `/v1/block-summaries`. Following whole blocks at 100 validators would move 300 MB a second
(calculated), and polling `/v1/status` would miss slots and blur stalls. Chain hashes commit to the blocks and their outcomes, so equal
chain hashes everywhere, and two verified copies of each block read afterwards, are enough.

## What failed

- With 3 signer threads for 38,000 a second, 151,081 of 494,366 transfers were signed late on a machine with a load average above 100.
  The pool now has one thread per 5,000 a second. With it, a run at that rate signed none late, but the machine was less busy, so the gain is not isolated.
- Selectors first took the highest indexes. Leaders rotate by index, so a 10 s `coin-views` run on 100 validators killed 33 that led none of its slots,
  and reported 0 coin views. Selections now follow a golden-section stride.
- The check of free disk space before a run was not enough: a 60 s run on 100 validators passed it and then filled a disk that other programs also wrote to.
  The estimate itself is sound (300 MB a validator, against about 260 MB extrapolated from a 40 s run), so `bench` now also monitors the free space.

## A million transfers a second

One thread encoded and submitted every transfer, all results took one lock, a pending transfer kept its body, two seconds of bodies were built ahead, and the report sorted an array of all transfers.
Now a thread serves each 100,000 a second of the banks and builds a bundled body when it is due, a resend builds it again, results merge into ranges for each bank, and the report keeps a histogram for each few milliseconds.

| On a saturated machine without AVX-512 | Before | After |
|---|---|---|
| 150,000 a second from 700 banks: the generator's own threads, us a transfer; one run each | 3.6 | 1.0 |
| The same: lag p99, ms | 1,557 | 26 |
| 1,000,000 a second for 4 s: lag p99; peak memory; one run | No report within a minute | 79 ms; 5.0 GB, with 3.3 million transfers pending in the clients |
| `testbed report` on 60 million synthetic transfers of 10,000 banks: CPU, s | 6.5, 7.0, 7.2 | 6.4, 6.7, 7.2 |
| The same: peak memory, MB | 1,598, 1,589, 1,598 | 818, 817, 817 |

The validators finalized only a part of the load in those runs, so receipts at a million a second were not measured. The clients' tasks took 3 to 9 us for each offered transfer, which is the next limit.
The report's time did not fall, although the sort is gone; it was not profiled. Its memory is not bounded yet: it holds one range for each bank and slot, and 16 bytes for each transfer of the largest bank.
An hour of `peak-day` would need about 7 GB (calculated). The audit still reads each block twice, one at a time for each validator.
