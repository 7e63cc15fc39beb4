# Central leaders by default

## Problem

Leaders in us-east and us-west gain about 25 ms at the median and 30 at p99 ([healthy-path.md](healthy-path.md)). They were a switch for two reasons. The ranking needed an operators' change, and
an attacker that owns those regions leads `f` of every `f + 1` slots, so it could keep one bank waiting for 8 s in every cycle. L6 does not see that, since the blocks have their usual size.

## Where the gain can come from

With one-way delays `d`, the longest wait of a bank in region `o` is 250 + `d(o, previous leader)` + `C(leader, o)`, where `C` is the time from the proposal to the commit certificate at `o`. All calculated, in ms:

| Leader | `C` at us-east | us-west | eu-west | ap-northeast | Longest wait, with the same region in the previous slot |
|---|---|---|---|---|---|
| us-east | 127 | 130 | 155 | 144 | 467 |
| us-west | 130 | 127 | 158 | 167 | 468 |
| eu-west | 155 | 157 | 127 | 165 | 515 |
| ap-northeast | 143 | 168 | 165 | 154 | 515 |

| Design | Longest wait | Verdict |
|---|---|---|
| Even shares in the best cyclic order, each region with its own offset from the slot's start | 484 | Half the gain at p99, and none at the median |
| Four regional lanes, each with its own prepare certificate | 430 | Four times the certificates' signatures, and every slot needs four live proposers |
| Four lanes under one prepare vote, which needs no new proof of safety | 459 | Each voter waits for its farthest lane, so the median is no better than with central leaders |
| Central leaders (chosen) | 468, and 490 once in 34 slots | |

## The ranking

| Source | Verdict |
|---|---|
| A list in the genesis | In force from slot 1, but an option that somebody must set, and wrong after a move |
| A matrix of round trips from each validator | Robust against a region that lies about itself. But the worst attacker owns the best region anyway, so that buys nothing |
| One number from each validator: its round trip to a quorum (chosen) | 70, 98, 120 and 146 ms give the same order as the table. It adds 13 bytes a validator to the state |

Reports take a window to reach the schedule, so a new chain has even leaders for 18 s, and benchmarks must wait that long.

## Censorship

| Option | Verdict |
|---|---|
| Alternate between us-east and us-west | Attackers then hold 66% of the slots, and the p99 of a run is 11 slots instead of 4 (calculated) |
| Each validator skips central leaders when it sees an overdue batch | An origin can show a batch to one validator only. With `f` abstainers, that validator's timeouts spoil every view 0 |
| Blame the leader that omitted a batch | An origin can frame honest leaders in the same way |
| One origin's record suspends the ranking for everybody (chosen) | It needs no proof, because a false report only restores the even draw |

The record can itself be omitted for `f` slots, which is the old worst case. The schedule reacts a window later, so validators time out the central leaders that were already drawn; their backups are drawn evenly from the other regions.
Suspensions double, so attacks cover at most 1% of the slots. One faulty validator can keep the ranking off for good, and an attacker that omits a batch for only two slots is not reported: it adds 500 ms to that bank, where three attackers in a row add 750 ms under the even draw.

`simulate bench healthy --validators 31 --rate 4500 --misbehaviors censor --placement regional`, one run each. The attackers omit the batches of the largest honest origin.

| | Maximum, ms | p99 from 10 s on | Maximum from 10 s on |
|---|---|---|---|
| `--even-leaders` | 1,020 | 619 | 800 |
| `--late-attack`, against central leaders | 1,677 | 611 | 1,062 |

At 100 validators the same attack has a maximum of 3,179 ms, and a p99 of 580 from 10 s on. Failing leaders are exposed sooner than before, since each central one leads within 34 slots: `unavailable-block,abstainer,premature-timeouts --placement regional --late-attack` has a settled p99 of 1,205 ms at 100 validators.

## What it costs

A freeze of us-east now hits the slot in flight in three onsets of four, instead of one or two. The worst case is unchanged, and the typical one is worse. `--machine-costs`, in ms:

| | Even leaders, earlier runs | Central leaders |
|---|---|---|
| `max-faults --duration-s 4`, seeds 1, 2, 3 and 7: maximum | 950; 1,150; 1,134; 1,375 | 1,096; 1,281; 1,230; 1,253 |
| `region-outage`, seed 1: stall | 386 | 632 |
| `max-faults` over 20 s, seed 1, on the same code: p99; maximum | 768; 1,080 | 843; 1,092 |
| `healthy` over 10 s with the default costs, on the same code: p50; p99 | 363; 533 | 332; 497 |

A slot whose leader has just frozen waits for its deadline, a round of timeouts and a backup's three hops without us-east. So the stall of 500 ms is met only by an onset that misses the leader.
Backups are not ranked: L5 needs `f + 1` proposers, so a quarter of the slots would still have a leader in eu-west, and those set the p99.

## Wrong guesses

- A suspension first skipped every drawn slot, also those that were drawn evenly before the ranking began.
- Backups were first drawn from all other regions. With four validators and one down, the other central one then won five slots in a row, and L5 sent a quarter of the slots to coin views. Backups now take turns among the validators that do not lead.
- That was not enough beside `f` leaders that are passed over. With `f` more skipped, the schedule alone triggered L5 in 2.0% of the slots at four validators and 0.8% at 13, against 0.8% and 0.05% under the even draw. So the ranking now pauses while over `f / 2` are passed over.
- With saturated CPUs, honest leaders omitted batches that they had not verified yet, and the suspension added 61 backup views to that load. A saturated origin now waits for nine blocks.
- Other timing made the model of ids report a wrong outcome. The ledger was right: it migrates a member whose marker conflicts, as documented, and the model did not.
