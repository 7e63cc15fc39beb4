# KB441: goodput falls while a third of the validators are slow

Found on 100 machines. Partly fixed. In `peak-uneven`, a changing 33 validators get a fifth of their cores for 3 s in every 5 s, at 300,000 transfers a second. The goodput was 178,000, with 303,000 requests for batches, 192,000 refused batches and backups in 59 of 76 slots.

## Who waited for whom

[The first reading](../time-breakdown.md#the-third-run) was wrong in three places.

| Figure | First reading | Cause |
|---|---|---|
| 192,000 refused | Peers refused requests | No request was refused. `batch_refused` counts offers that arrive after their batch is final: the surplus replies, and the late original |
| 932 ms of `batch_wait` | Voters wait for batches | That stage ends at the seal. Origins waited for credit |
| 59 backups | Failed views | About 53 slots' first views were timed out ahead of time, because an origin had reported an omission (S9). About 16 views reached a deadline |

1. **Relays.** A block has 270 batches, so every slow validator delayed every block in its region. Each origin learns of a late relay only from its own large batches, and forgets it only after 25 s. After two rotations most relays would count as slow, and then none does (from the code).
2. **Requests.** A slow validator sees a proposal before the batches that wait in its own receive queue, and asked three peers for each. The worst requested 13,457 of 17,151 batches, each of which it could then hash up to four times.
3. **Credit.** It is three slots of throughput, so it falls to its minimum while a certificate takes longer than that. One block, 32 MB, in 0.9 s is the goodput that was measured.
4. **More than `f` are slow.** Two or three hosts lose three cores to steal in every run. Each quorum then needs a throttled validator, and the chain runs at its speed.

## Remedies

`simulate bench peak-uneven` sends the same bytes as 15,000 large transfers a second. Its one foreground queue also delays votes, which the real lanes do not. Figures are p50 / p99 in ms, with `--even-leaders`.

| Change, each on top of the last | 40 validators, 15 s, one seed | Kept |
|---|---|---|
| None | 1,208 / 4,636 | |
| A validator reports an overload. Peers avoid it as a relay and a source, and it requests no batch while relays still supply the block | 738 / 2,750 | Yes |
| The credit is at least two blocks | 668 / 3,106 | Yes |
| Overloaded leaders are skipped, and a view lasts 1 s longer if every quorum has an overloaded voter | 641 / 3,877 | No |

| 28 validators, 10 s | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 1,076 / 4,016 | 963 / 4,703 | 1,028 / 4,289 |
| **What was kept** | 712 / 2,773 | 805 / 3,425 | 664 / 3,330 |
| All four changes | 559 / 2,485 | 625 / 3,619 | 602 / 4,042 |
| The same without the skipped leaders | 581 / 2,883 | 664 / 3,249 | 631 / 3,718 |
| Without the longer views | 559 / 2,485 | 625 / 3,619 | 608 / 3,881 |
| Without the deferred requests, which one queue cannot show | 673 / 2,529 | 577 / 3,620 | 592 / 3,165 |
| All four, and every overloaded validator sends its banks away | 596 / 3,457 | 616 / 2,837 | 531 / 2,729 |

On 16 local processes at 120,000 a second, the first change cut the requests from 6,804 to 1,228 and the refused batches from 5,917 to 811. The goodput of such runs varied from 61,000 to 106,000 with the load of the shared machine, so they show no gain in that.

**On 100 machines** with more steal than in the first run, one run each, with all four changes:

| | Before | After |
|---|---|---|
| Goodput | 137,000 | **145,000** |
| Requests; refused batches | 327,000; 153,000 | 195,000; 57,000 |
| Longest stall; mean time to a certificate, ms | 8,201; 1,490 | 4,169; **2,179** |
| Repeats in blocks | 12% | **17%** |

The fourth cause decides there. No slot that began over half a second into the first slowdown was certified until about its end. The larger credit only lengthened the queue.

## What failed

- **An absolute threshold.** With every validator near its limit, the work that one declined overloaded the next, and 1,118 transfers of a test stayed unfinished. A validator now reports only if a peer is 35 points less busy, and no relay gets over twice its share.
- **Skipping overloaded leaders, and longer views.** Flooders overload honest validators and report no load of their own. With `repeat-flooder` at ten validators, the settled p99 went from 654 to 1,230 ms, and to 884 with the longer views alone. It is 645 without both. On 100 machines the longer views did not reduce the deadlines: 2,044 timeouts against 1,387.
- **A skip could pass the last leader.** A leader that had been skipped and had recovered counted as the slot's last good one, so a coin view of 2.3 s followed. That was possible with lagging leaders before, and is fixed.
- **Hashing a backlog on the block workers,** in groups of 4 MiB, with requests deferred for 120 ms instead of 60. A validator with 14% of its cores handled its first four blocks at 48% of the chain's rate instead of 33%, and was as far behind afterwards. One run with 16 validators was worse, 73,000 against 106,000. Not kept.

## One slow origin

In `peak-burst` the same build had a p99 of 1,379 ms. One host with 3.6 stolen cores executed two or three slots late, and kept over 1% of the load until 3.4 s into the measurement, nine seconds in all. From then on most quarter-seconds had a p99 of 600 to 750.
A validator that is overloaded or lagging, and has had an unexecuted block for a second, now reports `catching-up` to its banks. It does so only as one of at most `f / 2`, and without a backlog, since the banks that move repeat their transfers.
With one of ten local validators at a fifth of its cores, the maximum was 1,163 ms before and 813 after, and the p99 558 and 594; one run each. A run in which the rule did not trigger had a maximum of 795, so these show only that it triggers. It is not measured on 100 machines here.

## What stands in the way

A throttled validator handles about a third of the load: 0.65 s for each block of 7.7 MB at 14% of its cores, where its threads for hashing, the network and execution each ran for 6 to 8% of the time, and waited 11 to 13% for a core.
Two seconds of full speed in five do not make up for that. So with over `f` slow validators, the goodput needs a replica that is three times cheaper, or votes that need no whole block. With exactly `f` the simulator carries the load, and each onset costs its banks 2 to 5 s.

## A region's return

In the earlier `peak-region-outage`, no slot was slow after the return and the median never rose. The slowest 1 to 2% of two seconds' transfers became final at one instant, which points at an origin that was still behind, and not at relays or leaders.
With `catching-up` for such origins, relays that skip peers beyond the window, and no requests to a lagging region, the maximum after the return was 1,477 ms instead of 2,112, on other machines. The three were not measured apart.

The seal's "margin" of 100 ms at the peak is not one: that mean includes half a round trip to the leader, and the full batches that are sealed early in the slot. The margin itself is 20 ms.

## A window, and a credit that follows the rate

[Those changes](../request-window.md) replace the deferral of requests. On 100 machines, in one run, the goodput was 215,000 against 136,000 in release 0.5.0, with 24,608 requests.
The target of no stall over 1.5 s is missed: the longest at any validator was 5.7 s, and the median validator's certificates came up to 2.8 s into their slots.
The credit falls only after an onset, when about 0.5 s of the full load is in flight, which a throttled validator needs three times as long for. Neither a credit of 1 s of throughput nor longer views removed that.
The test is `a_slow_validator_in_every_quorum_lowers_the_credit`.
