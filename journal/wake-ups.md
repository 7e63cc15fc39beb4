# Wake-ups, and 100 validators on one machine

## Problem

`bench healthy --signing bundle` saturated 32 cores without AVX-512, at a p99 of 2 to 5 s. Its profile was flat, and [smaller loops](cpu-profile.md) had gained nothing.

Functions that only wrap a system call took 1 to 2 us for each wake-up. A chain of 200 dependent loads explains that: each takes 4 ns in a loop, and **160 ns after a sleep of 3 ms**, with or without huge pages.
So a thread pays for every cache line that it touches after a wake-up: about 95 us on `network` and 60 us on `consensus`. A message with a reply took three wake-ups, and the two threads had 220 a slot.

## Changes

- **A. The network thread runs the core** while the process uses under about half a core. Above that, parallel threads are worth more than wake-ups, and `consensus` takes over.
  It also does so before a turn that would wait for the WAL, which answers the [earlier objection](replica-cost.md#the-slot). A sender makes no system call while the network thread is awake.
  The core's timers then have the resolution of `epoll_wait`, 1 ms.
- **B. `network.coalescing_interval_ms`.** After sockets were ready, the thread sleeps that long, unless a timer or another thread needs it. Signature batches grow too.
- **C. Small verification jobs wait** five such intervals, unless a proposal needs them. Since voters verify early, a slot had nine jobs of about 30 signatures, and now has 2.4 on the same machine.
- **D. `max_cores`.** Every validator had 8 API threads for 2 banks, and they woke each other.
- **E. Smaller ones:** [split signature batches](signature-verification.md#what-remains), a batch's runs hashed together, no sort for a max-min share when all demands are met, and socket timeouts set only when they change.

B and C add latency on a machine with idle cores, so they are off by default. `devnet` and `bench` set B to 10 ms, and D to 2, for over 40 validators.
A validator was meant to detect a shared machine from its run-queue delay. But 48 validators on 16 half-idle cores wait 130 us for a time slice, and 100 on 32 wait 210 us, which a host's steal time could also cause.

## Measurements

`healthy --signing bundle` with 100 validators, on 32 AMD EPYC cores **without AVX-512** that ran nothing else. Each pair alternated. The later builds include other changes, such as central leaders.

| Build | Cores | p50, ms | p99, ms |
|---|---|---|---|
| 3a251990, 10 s | 24.8, 24.2, 24.2 | 2,012; 1,164; 1,333 | 3,837; 1,976; 2,266 |
| A, D and E, with [cached keys](signature-verification.md#what-remains) | 23.1, 19.4, 19.0 | 1,247; 420; 402 | 2,023; 632; 581 |
| Also B at 10 ms | 19.1, 17.9, 17.6 | 465, 438, 424 | 669, 622, 601 |
| The same at 20 ms | 17.9, 17.3, 17.1 | 468, 467, 461 | 650, 653, 661 |
| 3a251990, on a second machine | 24.3, 23.8, 24.0 | 2,642; 1,329; 1,361 | 3,937; 2,087; 2,277 |
| A, B, D and E | 20.0, 19.6, 19.7 | 489, 475, 475 | 695, 671, 700 |
| The same for 25 s, on a third machine | 21.4, 20.2, 20.0 | 495, 509, 473 | 768, 881, 673 |
| Also C | 19.3, 19.0, 18.5 | 450, 431, 433 | 929, 611, 728 |

With C, the p99 of each 5 s was 579 to 645 ms, except for the last 5 s of two runs: 1,007 and 798. [The disk](#the-disk) probably explains those.

**With AVX-512**, beside compilers on the same machine, which moved every figure by up to 10%:

| Build | Bundles: cores | p50 / p99, ms | Single signatures: cores | p50 / p99, ms |
|---|---|---|---|---|
| 3a251990, 7 or 8 s | 14.9; 14.6 | 390 / 557; 403 / 574 | 19.1 | 464 / 664 |
| A, and B at 6 ms | 12.7 | 386 / 557 | | |
| A to E | 11.1 | 421 / 590 | 15.2; 16.9 | 449 / 627; 454 / 636 |

Commit 5fa160c4 with bundles, for 20 s on the idle machine, took **more**: 14.2, 13.8 and 12.8 cores, at 427 / 604, 422 / 593 and 415 / 590 ms. The difference was not traced.

The table has one or two runs each, not three alternations. **The targets of 9 and 13 cores are missed, and so is the p99 with single signatures.**

With 48 validators on 16 cores, and the ledger thread's CPU time as the control, `network` and `consensus` took 6.0 times that before, 5.0 with A, 4.2 to 4.6 with B at 6 ms and 4.2 at 12 ms, in one to two runs each.
B at 6 and 12 ms added about 10 and 20 ms to the median. D took the API from 1.07 to 0.94 times the control, and D with E about 3% off the whole, in two pairs.

## The disk

Two runs of 32 and 36 s with AVX-512 had a p99 of 580 to 620 ms in each of their first five windows of 5 s, and then of 810 to 1,470 ms. The first guess was the end of a statement period at slot 128, and the second the WAL's first new segment. Neither fits the disk's counters:

| Seconds of load | Written, MB/s | Read, MB/s | Flushes a second |
|---|---|---|---|
| 1 to 4 | 280 | 40 | 3,000 |
| 5 to 16, with the index's flushes | 300 to 600 | 30 to 290 | 2,100 to 3,000 |
| 17 to 31, as the scrubs start | 420 to 560 | 200 to 710 | 1,100 to 2,600 |
| From 33 | 350 to 400 | 90 | 300 |

Other processes used the disk too. The drop to about 450 MB/s in all looks like the end of a virtual disk's burst allowance, which was not confirmed.
100 validators need 280 MB/s for blocks, about 200 for the index of random ids, and up to 480 for their scrubs, which read at the chain's rate plus 2 MB/s.
Pausing the scrub in test networks might let a minute pass, but would hide work that every validator does. It was not tried.

## Not kept

| Option | Result |
|---|---|
| Slots of 1 s at a quarter of the rate, as a cheaper benchmark | Misleading: statuses and keepalives dominate, and B gained nothing there |
| Huge pages | 5.8 cores against 5.5 with slots of 1 s |
| Each validator pinned to 1, 2 or 4 shared cores | 5 to 10% less, relative to the load generator, in one run each, and nothing in a further one. It would change the conditions of every scenario |
| `realloc` of small buffers as allocate, copy and free | 0.9% less, for unsafe code |
| A larger thread cache in jemalloc | 1% less, in one run. Its memory at the peak is unknown |
| A bundled transfer counts a quarter toward the size of a job | `peak-burst`, 8 validators at 200,000 a second without IFMA, two pairs: 11.5 jobs and 12 fsyncs a slot instead of 18, 15% less CPU in `jobs`, 3% in all, and the same latency. A sixteenth doubled the fsyncs' duration. Job durations feed the allowance and the credit, so it needs a run on slow machines first |
| Heartbeats only on idle links | Not built. Watchers are in other regions, and those links are idle in most slots |

## What stands in the way

Microseconds for each validator and slot with AVX-512, from `perf` with A and B on 100 validators. 9 cores would be 22,500.

| Work | us |
|---|---|
| Ed25519: 200 signatures in certificates, 105 envelopes, 30 votes and 300 bundles | 4,600 |
| 90 frames each way: system calls, TLS and scheduling | 4,600 |
| The rest of `network`: decoding and hashing 3,750 transfers, and the core | 10,400 |
| Execution | 3,800 |
| WAL, archive and index | 3,700 |
| API | 2,900 |
| The rest of `jobs` | 800 |

Single signatures add about 3 us for each transfer, or 4.4 cores, which is the library's speed in batches of 1,000. The link proxy takes 1.6 cores more, nearly all in the kernel's TCP.

A replica's cost for a bundled transfer did not change. Without AVX-512, at 100,000 a second less the same at 400, it was 3.1, 3.3 and 2.8 us before, and 2.9, 3.2 and 3.1 after.
With AVX-512 at 150,000 a second, in ns and with the fixed costs: decoding and its ten SHA-256 blocks 360, the rest of `network` 570, execution 630, signatures 330, the core 260, the WAL and the archive 380, and the index's flushes and merges 240.
No part is over a fifth, so 1.2 us needs other formats: one hash of a body, bundle roots as the leaves of a batch, and an index that appends dated ids in order.
