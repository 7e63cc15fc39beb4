# The bounded pipeline

The design that this replaces is commit `5109e75`, release 0.2.0; [origin-flow-control.md](origin-flow-control.md) describes it.

## Problem

On 100 machines a 20 s halt with resending banks took 26 s or more to clear, with the machines half idle. After a second halt the backlog took 155 s.
Past saturation the goodput halved, and with deadlines 10 s ahead a surge left blocks an eighth full for good. Three rounds of local fixes had failed.

A review of 0.2.0 in the simulator (100 validators, three times the CPU costs, 300 Mbit/s) found one cause: the work in flight grew with the halt.

| Loop | Measured after a halt of 20 or 30 s |
|---|---|
| The credit grew by 3/8 of a block for each overdue slot | Pools of 77 to 94 MB |
| 64 slots ran at once, each with 250 ms of load | Blocks 23 to 29% full, none on the fast path |
| A miss caused a resend, also when congestion caused the miss | 58 MB resent in 2 s |
| A few relays carried everything | Uplinks queued for 1.5 to 2.7 s at a mean use of 11% |
| Fetches asked two or three peers after 8 ms | Replies were 35 to 61% of the useful bytes |
| Every wait grew with the overdue slots | A fetch was repeated only after the view's deadline |
| Three origins sealed overlapping batches | 1.4 to 1.6 sealed bytes for each applied one |

## The prototype

That review built a prototype of seven rules. Seconds to clear the 20 s halt, one run each; differences under 15% mean little.

| Added alone to 0.2.0 (18.4) | | Removed from the prototype (9.0) | |
|---|---|---|---|
| No overdue term in the credit | 14.8 | Targets follow the pipeline | Over 20 |
| The same, with announced demands | 14.8 | A slot waits for the previous proposal | 17.3 |
| Relays chosen by digest | 20.4 | The limit of eight slots | 16.8 |
| Later, single fetches | Over 20 | Deleting the allowances | 14.1 |
| No allowances | Over 20 | No standby, a resend backoff and no sealing in a stall | 19.3 |
| Active slots and targets, no allowances | Over 20 | Later fetches | 10.8 |
| | | Demands | 9.8 |
| | | Splitting copies by hash | 9.6, with 10.5% repeats |
| | | Relays chosen by digest | 9.6 |

The rules work only together, which is why local fixes failed. Availability acknowledgements gained almost nothing (8.3 to 8.7 s against 8.8 to 9.7).
Four active slots were worse than eight past saturation (18,200 against 21,100 a second). On 100 four-core machines the prototype cleared the halt in 15.5 and 17.1 s,
but the p99 then stayed near 6.5 s, and it failed four simulator tests.

## What the product does differently

| Question | Options | Choice |
|---|---|---|
| How origins learn each other's backlog | A field in offers and statuses breaks the wire format. Inferring it from peak pool usage needs slow start, or lets 34 restarted origins seal 2 MB each at once. A window of a constant plus the own throughput needs no signal, but collapses when a slot takes longer than its gain allows, and ramps up too slowly for a failover (both on paper) | A message of its own, sent only upwards. It decays with each block, so no state expires. In a healthy network none is sent |
| False demands | Discounting a demand that is not used needs a trust level that regenerates, which a faulty origin can wait for (on paper) | A floor at the origin's own throughput. Its sum is bounded by the block size, so it costs the bound nothing |
| When the credit returns | At the own execution: the largest bank's validator was 6 to 10 slots behind its peers during a recovery on two cores, held its credit that long, and also counted as lagging | At the commit certificate |
| Slots that take over 2 s | With eight slots the adversary's test missed its drain timeout. Not counting coin views against the limit removes the back pressure where slots cost most | One more slot a second while a quorum is reachable |
| An origin without a quorum, or far behind | Sealing nothing lost liveness for an origin that stays 16 slots behind | Credit for one batch |
| The 6.5 s tail | The prototype ended deferrals only when no member at all had a co-holder, so the bank's third resend, at 6 s, finalized them | Deferrals end member by member |
| Bulk transfers used up their origin's credit | | Other members' batches count only their own bytes. `overload` p99: 986 ms in the prototype at the default costs, 693 at the machines' |
| Expiring backlog | 0.2.0 counted transfers that expired in the pool against their origin, and penalized origins share an eighth of a block | Late transfers need a margin, and only one that was expired for an offer's lifetime counts |
| Floods of copies | Postponed verification needed a state in each pool entry and a resume rule | Superseded copies count as waste. At full weight this penalized honest origins after a retry storm, and a test's backlog did not clear; an eighth does not |
| One member behind `f` origins | Turns by origin gave it `f` shares of each block: p99 infinite at 31 validators | Members take turns first |

### Batches that missed their target

With link delays of 0 to 500 ms some earlier block is always unknown, so a missed batch belongs to no slot. 13 validators, a backlog of 216 blocks:

| It also belongs to | Credit, blocks | Cleared, s | Repeated bytes |
|---|---|---|---|
| Every eighth slot, once it is eight slots old | 4 | Over 180 | |
| Every eighth slot | 4 | 175 | 6.4% |
| Every eighth slot, by digest | 4 | 171 | 6.3% |
| Every second, fourth or eighth slot, by digest | 4 | 159 | 13.6% |
| Every fourth or eighth slot, by digest | 4 | 163 | 5.5% |
| Every fourth or eighth slot (chosen) | 4 | 167 | 4.4% |
| The same | 6 | 123 | 4.3% |
| The same | 8 | 104 | 5.3% |

Those are single seeds, and a later change moved the test's seed to 5.4%. Over six seeds the rule gave 2.8 to 6.4%, with a mean of 4.9. The first undecided slot
took the oldest batches, and so did each later slot among those of its turn. Now a proposer that is behind takes last the batches whose turn comes next: 2.0 to 3.9%, with a mean of 2.8, in the same time.

The credit is the limit there: the chain carries one credit in the time from sealing to a certificate. A larger credit lengthens the queue past saturation, so it is six blocks.
On 100 four-core machines, a credit of five blocks cleared the 20 s halt in 10.0 s and one of eight in 8.1 s (one run each).

### Withheld batches

`simulate bench healthy --misbehaviors leader-only-origin,silent-relay,abstainer,premature-timeouts --placement paired --seed 2`, p99 in ms from 10 s after the start. 0.2.0 had 3,440 and 4,628.

| Variant | Honest home | All banks | Backup slots |
|---|---|---|---|
| Two regional repairers fetch for the region | 1,910 | 2,380 | 44 of 113 |
| One repairer and one peer of the nearest region | 1,726 | 1,863 | 44 of 120 |
| Two repairers and the leader at once | 1,689 | 1,727 | 38 of 120 |
| Two repairers; a fetch is no waste of its origin | 1,486 | 3,056 | 41 of 102 |
| Also deadlines from the farthest peer | 1,802 | 1,880 | 22 of 86 |
| Also the nearest region | 1,693 | 1,773 | 19 of 77 |
| Also a shorter deadline for a block that the voter cannot obtain (chosen) | 1,582 | 1,644 | 21 of 87 |
| The same, and no standby for large batches | 1,580 | 1,690 | 21 of 86 |

A wrong guess was that the leader's uplink caused the timeouts; asking it at once changed little. The causes were two. Silent relays made honest origins' batches count as
fetched, so they were penalized. And a well-connected voter's deadline came from its near quorum, although with `f` abstainers it waits for the farthest voter.
What remains is the views of faulty leaders that withhold their block, until L6 and S6 have learnt all 33.

### Timing

Removing the allowance for slow verification cost 12 backup slots of 83 with uniformly slow validators, against none, so it stays as one input of the single allowance.

With exactly a quorum alive, two slots of a run on two-core machines reached coin views (p99 3,111 ms), each after one voter's deadline. No other view can do without
that voter, so its deadline now has the larger allowance. Drawing a slot's leaders from all regions lowers the chance that all four are down from about 0.2% to 0.12% a slot (calculated).

### Which transfers are bulk

A member's quota at one validator (12 MB) is as large as the credit, so a bulk bank's whole backlog can be sealed, and its queue stays short. A class by queued bytes
then mixed it into the other members' batches. This showed only once the simulator had the real quota. `bench overload --duration-s 10 --validators 13`, the other banks' p99 in ms:

| A member is bulk by its | Seeds 1, 2 and 3 |
|---|---|
| Queued bytes, over a quarter of a block | 2,258 |
| Also those past their target | 1,177, 1,074 |
| The same, and bulk batches do not age | 1,177, 1,074, 934. The expired bytes of `expiring-backlog` rose from 3.8% to 7.8%, so they age |
| Also those sealed since the last block, over half a block (chosen) | 575, 549, 548, measured without ageing |

A threshold that shrinks with the origin's credit was tried for `saturation`, where medium members below half a block fill the other members' credit. At an eighth of the credit,
the small banks' p99 fell from 10.0 to 7.1 s in the simulator (16 validators), but 26,184 transfers of `expiring-backlog` expired after the surge instead of none.
On 12 throttled processes it was 4,516 against 4,622 ms. It was not kept.

### Starvation

- **Penalized origins** went last in a full block, so an honest one got nothing for as long as its penalty lasted. Six of 6,000 seeds failed their liveness check
  (71001775, 71002110, 71002636, 71003142, 71003762 and 71004963 at `a9dcd96`), all with blocks of 1,000 bytes and flooders. A batch now goes last for only eight slots, and none of those seeds failed.
- **Bulk transfers** needed credit beyond all of their origin's other batches. They now keep half. This is from reading the code, after the [promise check](promise-check.md) saw accepted transfers expire.
- **Verification** ranked a batch by its origin's pooled bytes, bulk ones included. A saturated proposer never reached the small banks' batches of a busy origin: they waited 7 to 13 s.
  Turns by class gave a p99 of 10.0 s, and the order of arrival (chosen) 8.1 and 7.9 s, against 11.6 s. Verifying earlier by the allowance raised the worst surge's goodput
  from 83 and 78% to 86 and 83% of the peak; that figure varies by 10 points between equivalent variants.
  The whole allowance also made the jobs of `healthy` four times smaller (0.40 instead of 0.37 cores), so only its part for slow jobs counts.
- **A copy at an idle origin** was deferred for a flooder's batch until a block had spare bytes. Ending the deferral on time unless the chain is behind cut the longest wait of `transfer-flooder` from 16.0 to 6.7 s.
  But under overload, origins with a backlog then sealed copies and were penalized: blocks were a third full on eight processes, and one of six simulated surges applied 70,554 transfers instead of 80,827.
  So it applies only to an origin with under half a block pending (80,138). Counting expired batches as waste was tried and removed for the same reason.

## Tracing the remaining misses

Each slot's proposal, receipts and slowest transfers were printed for every scenario that missed. One seed each, with `--machine-costs`.

| Scenario | Cause | Change | Result |
|---|---|---|---|
| `max-faults` | For the 2.25 s until silence is noticed, some relay of each slot was dead. Large batches had no standby, so every slot waited 350 ms for a fetch | Standbys, unless the origin fills over an eighth of a block | p99 1,165 to 933 ms; maximum 2,119 to 1,335 |
| Three of ten processes flood valid offers | Probably the same: a flooder is a responsive relay that forwards nothing. The first guess, the lane's doubled budget, explains only the CPU time | That change and the next, not measured separately | p99 995 to 3,235 ms before; 635 after, against 688 without a flood. Without AVX-512 it was 726 to 1,339, and 965 to 1,204 with invalid offers, which is not explained |
| Silent relays that also fail as leaders | Origins kept using them | Suspects are neither relays nor repairers | With the standbys: 2,484 to 1,390, 1,509 to 734 and 1,860 to 1,750 ms in three attacks |
| The same, with most of two adjacent regions faulty | The repairer and the nearest region were both silent, so each slot waited for a retry at the leader | The first request goes to two other regions | p50 961 to 720 and 878 to 759 ms. p99 1,685 to 1,393 in one attack, but 1,598 to 2,163 in the other, where one slot now drew two faulty leaders. `max-faults` 937 to 913 |
| `repeat-flooder` with silent relays and abstention | Copies were no waste while the chain was behind, and the flood kept it behind | A batch that was mostly decided before it arrived always counts | p99 of seeds 1, 3 and 4: 1,929, 3,135 and 1,672 to 1,419, 999 and 1,145 ms. Seeds 2 and 5 left transfers unfinished before and after |
| `fallback-storm` | The returning region had missed all demands, and sealed its whole backlog. Pools refused different parts of it, so the last 1,300 transfers came out two batches at a time | Demands are announced again on a reconnection | Cleared in 4.0 and 3.7 s instead of 5.4 to 6.2. Later three seeds gave 5.4, 3.7 and 3.6: in the first, one batch came 1.4 s after all others. Not doubling the resend delay after a link reset changed nothing |
| `expiring-backlog` | Batches expired in the pool and were still proposed | Expired batches are superseded like repeated ones | 5.1% of block bytes to 0.3 to 0.9%. A margin from all pooled bytes gave 2.8%, and twice its cap 4.1%; neither was kept |
| A wiped validator | It waited the 300 ms allowance before fetching a slot that its peers had long finalized | No allowance for such slots | A test that had measured 790 ms against at most 410 passes again |
| `uneven` | A slow leader gave up verifying after 40 ms and proposed a third of its block | 100 ms, but 30 in a congestion | p99 766 to 726 ms. The worst surge of `saturation` had 75, 95 and 78% of the peak with 100 ms throughout, 88% three times with 40, and 87, 91 and 81% now. The slow validators' own banks still get their receipts 100 to 200 ms late |
| `region-outage` | Propagation. A transfer waits up to 383 ms for its slot, and every round crosses the 200 ms path: 320 to 390 ms | None | 731 ms |
| `full-blocks` | At 95% of the capacity, a slot whose seals lie over 250 ms apart overflows | None | 749 ms |

A leader that sends withheld batches to the relays along with its proposal was written and dropped: only an origin may ask for relaying, and 0.2.0 bans anyone else who does.

The test that state levels off under a flood then failed: the pool's peak was 8,688 bytes in the first minute and 10,925 in the third. Over twelve minutes the peaks ranged from 8,228 to 10,925 with no trend,
and the means from 5,207 to 6,145. Peaks of three minutes with the same factor detect a linear growth of 8% a minute instead of 15% (calculated), and first replaced the original comparison.
The test now makes both. The original passes again after later changes to the data path, none of which was aimed at it, so it can fail again without any growth.

## On 100 machines

[docs/performance.md](../docs/performance.md) has the method. The runs are in their order, and none had a violation. Times are in ms, "inf" means that unfinished or expired transfers reach that percentile, and slots are fast / backup / coin.
The stall of `gray-failure` is probably that of a validator that was cut off.

| Run | Commit | Seconds | p50 | p99 | Maximum | Finalized a second | Unfinished or expired | Stall | Slots | Cores | RSS, MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `healthy` | `ee046ff` | 30 | 394 | 563 | 851 | 15,147 | 0 | 394 | 120 / 1 / 0 | 26.4 | 103 |
| `healthy` | `5109e75` | 30 | 407 | 582 | 885 | 14,994 | 0 | 416 | 120 / 0 / 0 | 27.9 | 173 |
| `single-halt` | `ee046ff` | 50 | 610 | 21,252 | 23,457 | 15,015 | 0 | 20,469 | 173 / 11 / 0 | 27.2 | 404 |
| `max-faults` | `ee046ff` | 60 | 519 | 1,422 | 2,021 | 14,933 | 0 | 1,468 | 194 / 45 / 0 | 18.8 | 112 |
| `asynchrony` | `ee046ff` | 30 | 504 | 772 | 974 | 14,957 | 0 | 496 | 0 / 0 / 120 | 29.1 | 104 |
| `fallback-storm` | `ee046ff` | 32 | 628 | 13,071 | 13,841 | 14,853 | 0 | 11,302 | 94 / 33 / 0 | 22.6 | 204 |
| `reconfiguration` | `ee046ff` | 50 | 406 | 607 | 1,381 | 14,963 | 0 | 609 | 191 / 9 / 0 | 26.0 | 161 |
| `reconfiguration-baseline` | `ee046ff` | 50 | 401 | 569 | 846 | 14,995 | 0 | 371 | 186 / 14 / 0 | 23.1 | 105 |
| `max-faults` | `5109e75` | 60 | 552 | 4,386 | 4,902 | 14,935 | 0 | 4,151 | 181 / 56 / 2 | 23.1 | 243 |
| `single-halt` | `5109e75` | 65 | 7,556 | 34,634 | 42,379 | 15,001 | 0 | 22,214 | 132 / 104 / 5 | 43.6 | 682 |
| `healthy` | `ee046ff` | 30 | 390 | 562 | 1,712 | 15,006 | 0 | 585 | 120 / 0 / 0 | 25.5 | 104 |
| `healthy` | `5109e75` | 30 | 407 | 614 | 1,074 | 15,011 | 0 | 497 | 119 / 1 / 0 | 27.6 | 173 |
| `single-halt` | `ee046ff` | 50 | 589 | 21,446 | 23,524 | 14,954 | 0 | 20,512 | 174 / 10 / 0 | 26.7 | 417 |
| `max-faults` | `ee046ff` | 60 | 560 | 877 | 1,333 | 14,959 | 0 | 767 | 191 / 48 / 0 | 19.0 | 110 |
| `asynchrony` | `5109e75` | 20 | 932 | 2,140 | 2,745 | 15,133 | 0 | 1,339 | 0 / 0 / 80 | 105.6 | 218 |
| `single-halt` | `5109e75` | 65 | 9,728 | 30,542 | 42,285 | 14,983 | 0 | 20,549 | 139 / 88 / 6 | 42.2 | 709 |
| `max-faults` | `5109e75` | 60 | 528 | 2,067 | 2,684 | 14,932 | 0 | 2,180 | 182 / 55 / 2 | 20.9 | 208 |
| `healthy` | `ee046ff` | 30 | 382 | 549 | 804 | 14,977 | 0 | 382 | 120 / 0 / 0 | 24.2 | 102 |
| `healthy` | `5109e75` | 30 | 399 | 569 | 888 | 14,961 | 0 | 424 | 120 / 0 / 0 | 27.1 | 173 |
| `single-halt` | `ee046ff` | 50 | 642 | 20,945 | 24,970 | 15,039 | 0 | 20,469 | 174 / 10 / 0 | 26.9 | 398 |
| `max-faults` | `ee046ff` | 60 | 539 | 1,350 | 2,015 | 14,955 | 0 | 1,470 | 195 / 44 / 0 | 19.1 | 113 |
| `single-halt` | `5109e75` | 65 | 11,995 | 40,140 | 45,944 | 14,961 | 0 | 20,589 | 139 / 100 / 4 | 43.5 | 794 |
| `max-faults` | `5109e75` | 60 | 582 | 1,502 | 1,867 | 14,891 | 0 | 1,263 | 185 / 53 / 1 | 21.3 | 209 |
| `laggards` | `c26335b` | 20 | 390 | 633 | 1,063 | 15,020 | 0 | 689 | 79 / 1 / 0 | 25.5 | 114 |
| `gray-failure` | `c26335b` | 60 | 466 | 1,783 | 2,885 | 14,969 | 0 | 7,967 | 211 / 29 / 0 | 27.2 | 179 |
| `overload` | `c26335b` | 20 | 404 | 598 | 963 | 39,764 | 0 | 399 | 80 / 0 / 0 | 47.4 | 244 |
| `full-blocks` | `c26335b` | 30 | 410 | 700 | 829 | 38,001 | 0 | 402 | 120 / 0 / 0 | 45.6 | 143 |
| `large-transfers` | `c26335b` | 30 | 396 | 566 | 800 | 15,021 | 0 | 337 | 120 / 0 / 0 | 32.2 | 111 |
| `expiring-backlog` | `c26335b` | 80 | 900 | inf | inf | 22,400 | 713,268 | 382 | 319 / 1 / 0 | 37.4 | 227 |
| `repeated-halts` | `c26335b` | 80 | 1,123 | 23,159 | 25,622 | 14,990 | 0 | 21,728 | 257 / 44 / 0 | 26.8 | 290 |
| `saturation` | `c26335b` | 125 | 40,658 | inf | inf | 9,306 | 640,383 | 5,055 | 453 / 23 / 0 | 20.2 | 315 |
| `retry-storm`, the long halt | `c26335b` | 215 | 39,315 | 130,763 | 142,958 | 14,986 | 0 | 120,895 | 429 / 11 / 0 | 30.6 | 450 |
| `uneven` | `c26335b` | 20 | 404 | 584 | 869 | 14,983 | 0 | 423 | 80 / 0 / 0 | 26.2 | 100 |
| `healthy`, bundles | `c26335b` | 20 | 382 | 552 | 722 | 15,024 | 0 | 343 | 80 / 0 / 0 | 20.4 | 99 |
| `many-banks` | `c26335b` | 20 | 436 | 1,143 | 1,782 | 14,976 | 0 | 327 | 80 / 0 / 0 | 32.3 | 208 |
| `capacity` | `c26335b` | 15 | 500 | 820 | 1,778 | 151,411 | 0 | 637 | 59 / 1 / 0 | 87.5 | 328 |
| `region-outage` | `c26335b` | 30 | 486 | 838 | 2,428 | 14,860 | 0 | 617 | 94 / 25 / 0 | 20.4 | 104 |
| `packet-loss` | `c26335b` | 20 | 428 | 623 | 1,042 | 15,051 | 0 | 402 | 81 / 0 / 0 | 26.7 | 101 |
| `packet-loss`, QUIC | `c26335b` | 20 | 395 | 566 | 816 | 14,981 | 0 | 353 | 80 / 0 / 0 | 30.1 | 113 |

Fifteen reports first showed unaudited slots, and conflicts without an applied body. They lacked the records of two machines, and had no violation with them. One run of `region-outage` was started too late and has no result.

In `expiring-backlog`, blocks were full until 5 s after the surge, and then carried less than the base load for 25 s, while over 1% of new transfers expired. Banks resubmitted 883,115 transfers. A penalty of a large bank's origins
and a client whose window is full of transfers that await their expiry proofs both fit; neither was tested. Commit `a9dcd96` had its last expiry after 18 s, so this may be a regression.

Earlier builds, one run each unless listed:

| Build | `healthy` p50 / p99 | The 20 s halt clears in | Others |
|---|---|---|---|
| The first pipeline, two-core machines | 424 / 732 | Not cleared | `max-faults` 3,111; `fallback-storm` 10.5 s; `overload` 70% and 1,550; `full-blocks` 3,843 |
| Later, four-core machines from here on | 395 / 564, 385 / 557 | 10.0 s, or 8.1 with a credit of eight blocks | `max-faults` 896; `fallback-storm` 6.1 s; `asynchrony` 1,282 at 0.39 cores; `laggards` 1.5 s; `gray-failure` 3.2 s; `full-blocks` 730, 726 |
| Shortly before `a9dcd96` | | | `saturation` 9,148 to 9,583 a second, small banks 4.5 to 6.9 s; `repeated-halts` 8.2 s; `reconfiguration` 642, stall 469; `region-return` 8 times; `region-outage` 714, at most 1,545; `overload` 94% and 1,081; `expiring-backlog` 6.8% |
| `a9dcd96` | 390 / 573 | 10.7 s, 3.1% repeats | `overload` 99% and 698; `full-blocks` 705; `expiring-backlog` 2.5% and 18.2 s; `region-outage` 709, at most 1,945 |

## After release 0.3.0

[client-deadlines.md](client-deadlines.md) has the cause of `expiring-backlog`: the client, and no penalty. Figures below are from the simulator with `--machine-costs`, one run for each seed, unless they name processes.

### Saturation

The credit was in bytes of the nominal capacity, so at 9,000 transfers a second it was a queue of 7 s. And members below half a block filled the batches of the small ones.
"Processes" are ten throttled validators without AVX-512, with a third of their capacity as the base rate; the figures are the small banks' p99 in the four surges, in s.

| Variant, each added to the one before unless stated | Simulator, 16 validators, s | Processes |
|---|---|---|
| Release 0.3.0 | 6.7 | 2.4, 6.8, 10.8, 13.8 |
| Bulk by max-min share of the origin's credit, counting all overdue bytes | 6.4 | |
| Instead by recent bytes, with three sizes of the share | 7.4, 7.6, 10.1 | |
| The credit shrinks while any job runs | 3.7 to 5.3 | Goodput fell to about 4,000 a second, on a contended machine |
| Instead, while a batch waits for both jobs (chosen) | 4.0 | 2.4, 4.7, 5.8, 6.6 |
| Jobs limited to one slot's duration; not kept, since `laggards` rose from 917 to 1,182 ms | 4.1 | 1.9, 2.9, 6.2, infinite; 1.6, 2.6, 6.0, 10.1 |
| Jobs limited to half of that; not kept | 4.0 | 1.3, 2.5, 5.0, 10.7 |

At ten times the load the small banks offer about their whole fair share (calculated), so they queue behind themselves. Ignoring overdue bulk bytes raised `overload` at 13 validators to 1,138 ms; a third of them gives 534.

**This is a trade-off.** Flooders ignore their saturation and keep the others' at 1, as [an independent review](promise-check.md#the-review-of-the-data-path) found. A floor at a third of the largest origin's pooled bytes removes most of that loss, but not all.
A floor in proportion to that origin's pool limit left 24,056, 701 and 231 transfers unfinished, against 3,266 and 6,027, and was not kept. Ageing bulk batches in the verification queue changed nothing there. Release 0.3.0 misses the target under that flood too.

### Floods through relays

`repeat-flooder,silent-relay,abstainer,premature-timeouts` at 31 validators, seeds 1 to 12. Relays could send twice what the batch lane admits, so the flood queued on their links, where nothing separates origins.

| A relay's egress, in chain capacities | Proposers also skip an origin that exceeded its credit | p99, ms | Maximum, s |
|---|---|---|---|
| 8 | No | 1,066 to 15,619 | 6.2 to 19.9 |
| 8 | Yes | 1,418 to infinite | 9.2 to infinite |
| 4, the lane's rate (chosen) | No | 901 to 1,389 | 3.2 to 5.6 |
| 4 | Yes | 857 to 1,055 | 3.6 to 7.2 |
| 2 | No | 876 to 1,330 | 3.0 to 5.0 |

Skipping was the first guess. One accomplice evades it, and a false demand turns it against an honest origin. An egress of 2 would leave a backlog no margin (calculated).

### Replayed offers

A pool forgot a finalized batch after 32 slots, but accepted its offer for 64. Anyone could replay it in between, and its honest origin was charged for the repeats. This was found by reading.
With the new mock `offer-replayer`, the p99 was 2,404 ms; it is now 560.

### The backlog of a halt

With withheld batches the backlog cleared in about 11 s, but the chain stayed behind, since each fetch first waited 300 ms. `retry-storm` with `silent-relay,leader-only-origin,late-leader`, seconds to clear, seeds 1 to 7:

| Variant | Mean | Range |
|---|---|---|
| Release 0.3.0 | 14.0 | 9.0 to 19.8 |
| With the changes above and jobs of one slot's duration, seeds 1 to 3 | 18.8 | 9.2 to 24.1 |
| With the changes above | 15.7 | 10.5 to 20.1 |
| The fetch allowance follows the demand | 11.9 | 8.9 to 16.7 |
| The same by announced bytes alone; not kept | 12.8 | 8.7 to 16.3 |
| Also, a slot waits half the measured allowance longer for its predecessor's proposal | 13.0 | 7.8 to 17.8 |
| Instead, half of what exceeds 300 ms (chosen) | 11.7 | 8.9 to 15.5 |

That wait is for slow disks. On 16 processes with fsyncs of 60 to 90 ms, proposals took over 200 ms, so batches waited four to eight slots for their turn, and about every second block was nearly empty.
With the first form of the wait, 24 of the first 25 fresh blocks were over 80% full (one run each; the chosen form was not traced). Neither run cleared its backlog: the API then refused transfers that had waited for admission,
or for receipts from archived blocks. Release 0.3.0 took 33.5 s there in one run, and builds in between 39 and 46 s, all on a contended machine. That limit remains.

Early fetches competed with range sync: `bench-sync` rose from 2,840 to 3,370 ms, so a validator whose peers are ahead keeps the whole allowance. It now has 3,010 ms, **a new miss** of the limit of 3,000.
Seeds 2 to 5 of release 0.3.0 have 3,060, 3,030, 3,140 and 2,900.

### `max-faults`

Over 10 s, six seeds had a p99 of 817 to 1,500 ms. The two worst had a slot with two frozen leaders that had already sent their beacons, and each costs a deadline and a round of timeouts, about 430 ms.
A second beacon after a timeout would save about 100 ms (calculated), and was not built.
