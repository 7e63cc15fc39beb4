# Long runs, aged indexes and recovery on machines

Release 0.2.0 missed the limits of `one-hour`, did not sustain `aged-chain` at 38,000 transfers a second, and never ran `soak`. These runs repeat them on four or eight validators, **not on 100**.

Each validator had a virtual machine (AMD EPYC with AVX-512, shared hosts) and was pinned to two of its two to five cores. The delays were the reference ones, with 1,500-byte packets. Except in `soak`, a region's banks
ran on its first validator's machine. Machines differ by up to a factor of two, and some had up to 0.7 cores of steal. Times are in ms unless stated. No complete run had a violation or an unfinished transfer.

| Build | Code |
|---|---|
| A | `4effdef` |
| B | A with the allocator of `4522b56` |
| C | B with the changes of `e862fae`, `4148f05` and `ac212e1` |

## `one-hour`

Build B finalized 54 million transfers on four validators. One lost its disk halfway, and was at the tip after 7.1 s.

| Ten minutes | 1 | 2 | 3 | 4 | 5 | 6 | Last / second; the limit is 1.1 |
|---|---|---|---|---|---|---|---|
| p99 | 558 | 554 | 556 | 561 | 578 | 562 | 1.01 |
| Mean resident memory, MB | 117 | 130 | 133 | 140 | 141 | 141 | 1.09 |
| Peak of any validator, MB | 157 | 165 | 167 | 278 | 186 | 185 | **1.12** |
| Largest data directory, MB | 1,964 | 1,837 | 1,862 | 1,943 | 1,872 | 1,855 | 1.01 |

Memory rose once, in the period of the wipe, also on the other three validators. That step was not traced. The mean of 0.2.0 went from 236 to 284 MB.

Build A was stopped after 32 minutes, to free its machines. Its p99 was 548, 551 and 559, and its wiped validator was at the tip after 7.2 s. Its memory was still rising ([memory.md](memory.md#the-growth-was-the-allocators)).

## `soak`

Eight validators, so each fault hit one: 20 freezes, 20 kills and 20 cuts. Build B finalized 27 million transfers, with a p99 of 648, 640 and 644 in each ten minutes.

| Tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | Last / fourth |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Mean resident memory, MB | 104 | 119 | 133 | 137 | 137 | 135 | 136 | 138 | 138 | 137 | 1.00 |
| Largest data directory, MB | 692 | 1,370 | 1,604 | 1,649 | 1,575 | 1,599 | 1,532 | 1,550 | 1,603 | 1,546 | 0.94 |

The peak memory of any validator in each ten minutes was 173, 184 and 197 MB. Build A was stopped after 18 minutes, at 235 to 299 MB of anonymous memory.

## `aged-chain`

Four validators, 60 s, 1 GiB enforced. Each pair ran back to back, the aged index first.

| Build | Transfers a second | Aged p50 / p99 | Empty p50 / p99 | Ratio of the p99 | Slowest disk, reads a second |
|---|---|---|---|---|---|
| A | 15,000 | 382 / 571 | 372 / 553 | 1.03 | 41,000 to 45,000 |
| B | 15,000 | 366 / 546 | 366 / 557 | 0.98 | 77,000 |
| B | 15,000 | 375 / 565 | 364 / 542 | 1.04 | 77,000 |
| A | 38,000 | 504 / 1,218 | 411 / 727 | **1.68** | 41,000 to 45,000 |
| B | 38,000 | 406 / 726 | 393 / 724 | 1.00 | 77,000 |
| B | 38,000 | 412 / 744 | 399 / 739 | 1.01 | 77,000 |

The last column is a bare loop of 64 direct reads at a time on the idle machine. Full blocks need 40,400 reads a second. In the bold run, the validator with the slowest disk made 34,600 and fell 43 slots behind, and another
fell behind while its machine had 0.6 cores of steal. The slowest machine was replaced before build B, and the documented requirement rose from 50,000 to 80,000. Such disks probably explain the miss of 0.2.0; they were not measured then.

A sliding window of 128 reads gave that loop 7% to 29% more, in eight measurements. It was not built: it would not have saved the slowest disk.

## Recovery

| Case | Build | Validators | Result |
|---|---|---|---|
| us-east returns 120 s behind | A | 8 | At the tip in 11.5 s, 11.4 times real time; p99 754 before and 777 meanwhile |
| us-east returns 300 s behind | C | 4 | 17.7 s, 18.0 times; 739 and 769 |
| An empty disk replays 280 s at 30,000 a second | A | 8 | 26.4 s |
| An empty disk in ap-northeast, 280 MB of key lists | A | 8 | 6.1 s, which is 37% of its 1 Gbit/s. After 3.9 s of start and ramp-up it received 90 MB/s, 72% |
| An empty disk in us-west, 425 MB | C | 4 | 9.4 s, 36%. After 2.7 s it received 64 MB/s, 51%, the limit of three peers |

The sizes of the key lists are calculated from the load. A full window of 72 hours has 140 GB, so the later rate is the one that counts; it was observed for only 2 and 6 s. [sync.md](sync.md#why-a-returning-region-was-too-slow) has the causes.

**`laggards` misses its second.** One of four validators of build C was cut off for 2 s, five times. It was within one slot of the tip 2.1, 2.3, 2.2, 2.4 and 2.1 s after the heal. The first bytes arrived after 0.75 to 1.05 s,
and on some links after 2 s or more. That matches TCP's retransmission timer, whose cap cannot be set below 1 s ([network-reconnection.md](network-reconnection.md)). The links then took about another second to deliver what was queued, as in slow start.
All of them crossed regions. Replacing a silent connection sooner would remove the first part, and was not tried.

## A network with two releases

In the [upgrade run](index-recheck.md#without-pauses), two validators of four had the new build. After the second restart, 65 of 240 slots left the fast path, and 13 reached coin views. Each validator counted about 36 timeouts for chain quality
and 76 for a failed leader. The p99 of each 5 s rose from about 540 to at most 884, apart from the restart itself, and settled at 665 after 45 s. Most banks had moved to one validator of 0.2.0. The cause was not isolated.
