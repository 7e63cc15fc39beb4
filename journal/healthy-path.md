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

In the simulator, that schedule gives 343/509, 343/509 and 343/512, which is about 24/26 less than with the reservation alone.
With 16 real processes, a change to it at 1,500 transfers a second had a p99 of 560 to 566 in each 5 s before the change took effect, and 533 to 543 after it (one run).

It was first a switch, because of censorship. [central-leaders.md](central-leaders.md) made it the default.

The history is only `W` slots long, so the list has no effect above 195 validators.

A first measurement showed no gain at all. Benchmarks never ran the simulator's operators, so the change was not submitted. `bench reconfiguration` had for the same reason never replaced a validator.

## The seal margin

With central leaders, seed 1 and `--duration-s 6`, one run each; the last figure is the maximum:

| `seal_margin_ms` | Default costs | `--machine-costs` |
|---|---|---|
| 20 | 343/509, 552 (over 10 s) | 395/558, 826 |
| 10 | 337/502, 673 | 391/554, 788 |

Ten milliseconds gain only 4 to 7, since the proposer waits for late origins instead, and with default costs batches begin to miss their slots. A smaller margin had also failed on machines. It stayed at 20 until verification left the proposer's path.

## Verification on the proposer's path

The slot traces of 100 machines without AVX-512 showed where the rest went. Each cell is the median of a region in a typical slot, in ms:

| | The proposal in its leader's region, after the slot's start | The prepare vote, after the proposal |
|---|---|---|
| Idle | 2 | 0 |
| `healthy` | 13 to 35 | 5 to 30 |
| `peak-day`, 10,000 banks | 60 to 115 | 0 |

Banks send just before the seal, so most of a slot's signatures reach everybody in its last 50 ms. The leader verified them in one or two jobs and then proposed. Voters started 12 ms before the proposal was due, whatever their jobs took.

| Change | Why it is safe |
|---|---|
| A leader proposes batches that it has not verified | Voters verify them anyway, and so does the leader before its own vote. An invalid batch only fails the view |
| Voters start earlier by the duration of a recent job | |
| Idle workers share the due batches, in jobs of at least 4 ms | Not at half of their capacity or more, since a job of 375 signatures costs 40% more for each than one of 3,750 |
| The margin is 10 ms, a relay gathers for 3, and the proposer waits up to 40 | The margin now covers only the arrival. Its sum with the wait is unchanged |

The first version of the first row let a faulty origin fail every honest leader in turn: it sends an invalid batch to that leader only, which then does not serve it, so nobody else learns why.
The leader now sends it to all, and any invalid batch ends unverified proposals for an hour. A second hole was a batch that is valid under another configuration of the window, so the rule is off around a change.

`simulate bench healthy --duration-s 4`, seed 1, one run each. The simulator's signatures cost as much as with AVX-512, and it runs all jobs on one core, so it shows little of the gain.

| | Default costs | `--machine-costs` |
|---|---|---|
| Even leaders | 370/539 | |
| Central leaders | 345/509 | 394/556 |
| With the first three changes | 344/508 | 388/553 |
| The same with a margin of 12 | 337/501 | 393/555 |
| The same with a margin of 8 | 338/502 | 394/553 |
| All four, over 6 s, seeds 1 to 3 | 333/499, 337/503, 335/505 | |

Two more changes gained at most 1 ms and were dropped: a relay that serves the proposer for all gathered batches before anybody else, and direct copies to the proposer from 1 kB on.

## What remains

`simulate bench` prints the stages. For a bank in ap-northeast, which sets the p99, a slot is final 175 to 178 ms after its start, against 152 by propagation. Of the difference, 8 ms are three fsyncs and about 10 the serial writes and the collectors' hops.
The last 6 ms are the simulator's: it charges execution after the decision, where machines have already done it. At `--machine-costs` the proposer also waits 25 ms for origins, probably for those whose link of 300 Mbit/s is relaying a large batch at their seal time.
