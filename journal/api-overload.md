# The API under overload

## Problem

With the processor as the limit, release 0.2.0 finalized 8,018, 5,309, 5,747 and 3,733 transfers a second at 1, 2, 4 and 10 times that load, and another member's single transfer waited over 10 s.
With deadlines 10 s ahead, validators verified and queued transfers that then expired.

## Method

Four validators of `delmora devnet` share one core. `delmora load` offers 8,000, 16,000, 32,000 and 80,000 singly signed transfers a second from 200 banks, for 8 s each. A further member submits one transfer at a time to each validator.
The machine had a load average of 130 to 200 from other work, and one of the two cores used was at times half as fast, so only large differences count.

## Steps

All on the bounded pipeline.

| Variant | Goodput, thousands a second, for each run | The chain's lag at the end, slots | Single transfer |
|---|---|---|---|
| Byte quotas only | 7.8, 7.3, 7.5, 6.8; 7.8, 9.1, 6.9, 4.1 | 80; 50 | |
| A member is refused once its queue needs over 2 s | 7.6, 8.9, 7.5, 10.3; 7.7, 5.3, 6.2, 12.5 | 68; 58 | |
| That, and block verification at normal priority | 7.7, 5.4, 9.1, 10.3; 7.7, 8.6, 10.6, 10.4 | At most 2 throughout | |
| Instead, admission at the low priority of block verification | 7.7, 10.2, 10.3, 11.6; 7.7, 11.5, 11.5, 8.9; 7.8, 9.9, 7.9, 9.5 | At most 5 throughout | Up to 22 s |
| That, a fair queue for small requests, and refusal after 2 s unverified | 7.0, 7.8, 6.4, 8.5 | At most 3 throughout | Up to 3.9 s |
| **Chosen:** all requests in that queue, and no limit of 2 s on a member's queue | See below | At most 1 throughout | Up to 2.1 s |

| Core | Release | Goodput, thousands a second | Single transfer, maximum in each step, s | Smallest banks' p99, s |
|---|---|---|---|---|
| Fast | 0.2.0 | 7.5, 4.7, 6.9, 2.5 | 4.9, 8.9, 26, none finished | 4.5, then unfinished |
| Fast | Chosen | 7.8, 8.6, 7.0, 6.5 | 0.5, 0.9, 1.4, 1.1 | 0.7, 1.0, 2.1, unfinished |
| Slow | 0.2.0 | 3.3, 3.5, 4.0, 4.0 | 11, 25, 20, 8 | 12, then unfinished |
| Slow | Chosen | 1.9, 2.1, 4.2, 4.3 | 2.1, 2.0, 1.4, 1.5 | 2.8, 3.5, 5.1, unfinished |

## Decision

The first guess, that queues were too long, was wrong. The cause was a priority inversion: admission ran at normal priority and block verification at nice 10, so new transfers starved the chain.
Lowering admission was preferred to raising verification, whose low priority has its own measurements in `one-machine-overload.md`.
The queue then moves in front of the signature check, where it was FIFO, so it became a fair queue with a time limit.

The limit of 2 s on a member's queue was removed again. It gained little, and a rough model of it in the simulator delayed the recovery from a halt from 6.6 to 10.5 s. The estimate now refuses only deadlines.

Goodput at ten times the load is still 75% of its peak, and fairness costs about a quarter of the best goodput. The I/O thread takes 36 to 42% of the core at normal priority, for small requests, refusals and 650 status probes a second.
A surge with deadlines of 10 s was run once, on the slow core: the chain stayed on time, but transfers expired until 19 s after the surge, against 17 s for 0.2.0 on the fast core. The deadline rule's gain is therefore not measured.

## The I/O thread's priority

The I/O thread now runs at nice 10 too. The scenario is `saturation` with six validators on two cores each, a base rate of 1,700 and 22 s, without AVX-512. Old and new ran side by side six times, and exchanged their cores.

| | Nice 0 | Nice 10 |
|---|---|---|
| Mean time from a slot's start to its certificate, ms | 506, 497, 541, 509, 584, 547 | 469, 444, 443, 447, 476, 490 |
| Goodput in the third surge, thousands a second | 10.8, 10.7, 10.6, 10.9, 10.9, 11.7 | 9.3, 10.3, 10.8, 11.8, 10.9, 8.3 |
| In the last, which offers 51 | 11.6, 13.4, 13.5, 13.3, 10.9, 12.0 | 14.7, 12.4, 14.2, 13.1, 12.7, 12.8 |

So consensus is faster, and the goodput is about equal. In each of these runs it peaked in the last surge. Small banks' latency was not compared, and 100 validators on one contended machine were inconclusive.
On earlier builds, admission at nice 19 gained nothing more. Verification at nice 0 alone gave 661 and 721 ms, against 717 and 683.

## Where the time goes

Four validators shared two cores, and 200 banks offered 80,000 transfers a second for 12 s, with deadlines of 10 s. The clients still sent in order of arrival, and the I/O thread ran at nice 0. In one profiled run of 30 s, a validator
answered 83,000 `finalized`, 127,000 `expired` and 265,000 `overloaded`. Of its 0.5 cores:

| Work | Cores |
|---|---|
| The I/O thread | 0.16 |
| Admission: signatures | 0.07 |
| Admission: the table and the index | 0.02 |
| Admission: the checks before the signature, which decide refusals and copies | 0.02 |
| Checking assertions | 0.02 |

A refusal thus takes about 1 microsecond in admission. Requests are the cost: overloaded banks of medium size each sent 34 to 42 a second, with a median of 7 to 9 transfers.

| Change | Result | Kept |
|---|---|---|
| Four full attestation requests of a client at once, instead of one | Two banks offered 150,000 expired transfers in 5 s, over the reference delays. The proofs took 5.1, 5.1 and 5.1 s, against 8.8, 9.3 and 8.4 | Yes |
| No signature check past the deadline | One run, together with the first change, answered 287,000 `expired` against 146,000. But a forged transfer was then `expired`, where the checker and a test require `rejected` | No |
| Refuse after exactly 2 s, on the I/O thread | The largest banks' p99 wait for admission fell from 17.5, 19.1 and 16.6 s to 3.1, 3.3 and 3.6. But the small banks' p99 rose from 4.0, 1.4 and 1.4 s to 4.1, 5.0 and 7.4 | No |

So a refusal still waits for its client's turn in the queue. Every peer checks every assertion and then pauses, which by calculation limits a whole network to 250 assertions a second.
