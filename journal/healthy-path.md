# The healthy path

## Problem

On 100 machines the healthy latency was 385 ms at the median and 555 ms at p99, against targets of 350 and 500. Propagation alone gives 317 and 486.
The rest is the seal margin with the proposer's wait, about 38 ms, and four fsyncs of 5 ms in series: the proposal, the two votes and the certificate.

All figures are p50/p99 in ms. The simulator's are from `simulate bench healthy --duration-s 10 --seed N` for seeds 1 to 3, where an fsync takes 2 ms on average.

## The proposal's fsync

A leader logs a reservation one slot ahead, in the fsync of the previous slot's vote, and then sends its proposal at once (V7).

Agreement never depended on that fsync: the model treats every justified block as proposed, so it covers a leader that proposes twice. The fsync served the promise that an honest validator signs once, and the watermark that exposes a rolled-back disk.
The reservation keeps both. It advances the watermark, and a restarted leader proposes nothing new in a reserved view. That costs one backup view if the leader restarts within a slot of its turn.

The simulator counts a proposal as signed when it is sent, and requires the record or a reservation on disk. Two mutations show that it detects a forgotten reservation and an unsynced one.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 373/542 | 371/540 | 367/539 |
| With the reservation | 371/538 | 367/535 | 364/534 |

## The certificate's fsync

Not built. It would gain one more fsync: 5 ms on those machines (calculated). The block and the lock are on disk, so no other block can be decided. But a restarted validator must never be ready below a slot that it has shown.

| Option | Why not |
|---|---|
| Publish the slot before the fsync, and stay unready after a restart until each slot with an own commit vote is finalized | A quarter of all restarts have such a slot. If the chain is halted, for example by lost disks, those validators could serve no reads until the operators' override |
| Answer submissions before the fsync, and publish the slot after it | It needs a second path from the speculated block through the ledger and the API. A bank could then hold a receipt that the same validator's lookup does not confirm |

## Central leaders

The design gave seven slots in eight to the best region. That had too few distinct leaders for L5, and raised the bound on censorship from 8.5 to 18 s.

The schedule already excludes the leaders of the last `f` slots. Taking the best-ranked region among the rest keeps that: 25 slots in us-east, then 9 in us-west. The propagation model gives it the same gain:

| Leaders (calculated, with the fixed costs) | Reference load | Even load | 70% in ap-northeast |
|---|---|---|---|
| Drawn evenly | 382/547 | 387/554 | 399/562 |
| Seven in eight in us-east | 362/527 | 372/532 | 396/537 |
| 25 in us-east, then 9 in us-west (chosen) | 360/525 | 371/529 | 395/534 |
| The same 9 spread among the 25 | 360/528 | 371/533 | 395/547 |
| us-east and us-west in turn | 363/532 | 373/540 | 396/553 |

In the simulator, `--central-leaders` gives 343/509, 343/509 and 343/512, which is about 24/26 less than with the reservation alone.
With 16 real processes, `delmora bench central-leaders --rate 1500` had a p99 of 560 to 566 in each 5 s before the change took effect, and 533 to 543 after it (one run).

**It is a switch.** The worst case is today's, `f` slots. But today an attacker leads a third of the slots in short runs, and one who owns the listed regions would get the worst case in every cycle, unseen by L6 if it leaves out one bank.
The ranking is a governed list of regions, and no matrix of round trips: operators must approve it either way, and the list is what they can judge.

The history is only `W` slots long, so the list has no effect above 195 validators.

A first measurement showed no gain at all. Benchmarks never ran the simulator's operators, so the change was not submitted. `bench reconfiguration` had for the same reason never replaced a validator.

## The seal margin

With central leaders, seed 1 and `--duration-s 6`, one run each; the last figure is the maximum:

| `seal_margin_ms` | Default costs | `--machine-costs` |
|---|---|---|
| 20 | 343/509, 552 (over 10 s) | 395/558, 826 |
| 10 | 337/502, 673 | 391/554, 788 |

Ten milliseconds gain only 4 to 7, since the proposer waits for late origins instead, and with default costs batches begin to miss their slots. A smaller margin has also failed on machines before. It stays at 20.

## What remains

With all of the above, the simulator meets the median at its default costs and misses the p99 by 9 ms; with the default leaders it misses both. At `--machine-costs` it misses by 45 and 58 ms.
Propagation with central leaders alone is 458 ms at p99, so the target leaves 42 ms for three fsyncs, the margin and all processing. Regional lanes (calculated: 466 with the costs) were not tried.
