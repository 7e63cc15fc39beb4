# Where the time goes on 100 machines

## The questions

Every figure of the peak is from four to seven validators on one machine, where a batch has three receivers and no link limits it. Only 100 machines can answer these:

1. Does the largest origin get 26% of 100,000 and 300,000 transfers a second to 99 peers within a slot?
2. What do a transfer's phases take there, against the limit, and are the machines computing, sending, on disk or waiting?
3. How long do banks wait when a region freezes at the peak, and how fast does it return?
4. Does 1,000,000 a second collapse the network?

## Method

100 virtual machines of six cores in four regions with the reference round trips, a cap of 2.5 Gbit/s and 60,000-byte packets, and two machines of eight cores for each region's banks. A validator is pinned to two cores in `healthy`, and to four at the peak.
None had AVX-512. They shared their hosts: the median machine lost a quarter of a core to steal and the worst 2.8, and none was replaced. The network's tunnels use the other two cores.
`scripts/run-schedule.sh` ran each scenario once, for 15 to 40 s; `scripts/report_phases.py` prints the phases from every validator's slot traces, and the usage from the kernel's counters.

**The limit** of a request is propagation alone: the wait for the slot, one hop to the leader, the proposal and two rounds of votes, which give p50 317 and p99 486 ms. The peak does not raise it:
a slot's bytes take 28 ms (`peak-day`) or 35 ms (`peak-burst`) of a validator's link, and 1 us of CPU a transfer takes 6 or 19 ms of its four cores, and both can be spread over the slot.

## The first table: commit 3a251990

| | `healthy`, 15,000 a second | `peak-day`, 100,000 | `peak-burst`, 300,000 |
|---|---|---|---|
| **A request,** typical / slowest 1%, ms | 415 / 588 | 482 / 745 | 676 / 8,313 |
| Times the limit of 317 / 486 | 1.3 / 1.2 | 1.5 / 1.5 | 2.1 / 17 |
| Waits for its batch's seal, half a slot (calculated) | 125 | 125 | 125 |
| From the seal to the slot's start, mean | 71 | 112 | 121 |
| **Phases** of the median slot: ms from its start until half / 90% / the last of the machines had | | | |
| the proposal | 64 / 113 / 117 | 112 / 154 / 169 | 90 / 136 / 366 |
| the batches, and sent a prepare vote | 82 / 130 / 149 | 118 / 154 / 182 | 154 / 272 / 324 |
| sent a commit vote | 149 / 169 / 175 | 180 / 199 / 224 | 279 / 298 / 337 |
| the certificate | 214 / 227 / 235 | 247 / 262 / 304 | 357 / 367 / 701 |
| executed the block | 219 / 232 / 267 | 259 / 277 / 443 | 370 / 877 / 8,526 |
| The same in the slowest 1% of the slots | 257 / 268 / 460 | 311 / 327 / 2,014 | 949 / 2,102 / 13,816 |
| **Long tail** of execution, from 90% to the last, median slot | 35 | 166 | 7,649 |
| **Usage** of the median machine. Computing: cores of the validator, and its share of those that it has | 0.41, 21% | 1.2, 30% | 1.6, 40% |
| Sending: Mbit/s, and the share of the link; the highest machine | 31, 1%; 68 | 306, 12%; 882 | 459, 18%; 863 |
| On disk: share of the time with a request in flight; an fsync, mean ms | 4%; 5.5 | 11%; 8 | 25%; 11 |
| Waiting: share of its cores that is idle or stolen | 79% | 70% | 60% |
| What it waits for | Messages in flight | The same, and a proposal that is 48 ms later | The same, and batches for 64 ms after the proposal |
| **The last machines:** slots in which they executed last, and their stolen cores | 32 of 80, 1.8 | 33 and 30 of 80, 2.8 each | 52 of 60, 2.2 |

Computing, sending and the disk overlap, so their shares do not add up.

**Why the last were last: slower machines, and at 300,000 more work for exactly those.** The five worst needed 126 to 245 ms for a block, against 7 to 15 on quiet machines. Once behind, a validator no longer executed ahead of the decision,
refused batches, requested them again (14,809 times at the worst) and synced whole blocks, so its consensus thread did three times the work. No thread passed 0.62 cores. Its banks stayed with it for 8 s, which is the p99.
The checker reported one violation, P4: that validator was 24 slots behind when the run ended.

| Fault, same machines | Result | Where the time went |
|---|---|---|
| `max-faults`, one onset | p99 791, maximum 1,003 ms | Both targets met |
| `peak-region-outage`, frozen for 20 s | Maximum 4,050 ms; p99 about 750 once settled | Over 1% of the first 3.5 s of transfers became final at one instant, while the p50 stayed at 600. After the return, maxima of 2,000 to 2,400 |
| Its return | At the tip after 22.5 s; the link needs 2.6 | Waiting: 80,000 to 95,000 requests for single batches at each returning validator, with no thread over 0.2 cores |
| `peak-overload` | Goodput 135,000 in the surge, no recovery in 24 s, 4.6 million unfinished | Waiting: slots began 4 s late behind execution, with 314,000 requests for batches and 29 million resent transfers. No thread passed 0.5 cores |

The overload's 14 violations were 13 validators that were behind at the end (P4) and ten slots that nobody audited for that reason.

**So** no machine was busy. At 15,000 and 100,000 the machines wait for each other, and beyond that the tail decides: the remedies must change how batches are spread, what a laggard does and when its banks leave.

## The second run

The question: do the remedies hold on 100 machines? They are central leaders and proposals without a wait for verification, acknowledged relays, cheaper laggards, banks that leave a lagging validator,
and a credit that follows the chain's throughput. None of their effects shows on one machine, where no relay is slower than another.

They did not. Commit e9250a42 ran on other machines, with AVX-512 but twice the steal: 0.3 to 0.7 cores at the median and 1.6 to 2.5 at the 90th percentile. So its figures do not compare with the first table,
and the run of the earlier commit on the same machines failed: its banks had not connected within the 7 s of set-up. `peak-region-outage` failed too, because one machine deployed 26 s late and a new network starts only with all of its validators.

| | p50 / p99, ms | Executed, median slot: half / 90% / last | Note |
|---|---|---|---|
| `healthy` | 399 / 587 | 207 / 223 / 267 | Voters no longer wait for batches, and the seal is 54 ms ahead. The leader waits for the slowest origin instead |
| `peak-day` | 511 / 1,402 | 268 / 325 / 1,400 | 947 failovers without a fault |
| `peak-burst` | **Collapsed:** 120,000 a second | 4,811 / 9,792 / 17,796 | 24 violations: validators that were behind at the end (P4), and the slots that they did not audit |
| `peak-overload` | Collapsed before its surge | 5,963 / 16,073 / 30,782 | 19 of the same kinds |

The collapse was a loop, and two of the remedies fed it:

1. A backup view delayed one block, and slow machines fell behind. Their banks now moved, and resent their open transfers: 1.6 million, which became 25% of the block bytes.
2. With large blocks the index's memtable held one slot, so each repeat cost every validator a read inside execution: 940,000 against 62,000, and 116 ms a block on quiet machines against 7.
3. All validators were then late by different amounts, so more banks moved.
4. Laggards paused their verification once `f + 1` peers were ahead, which can hold for 66 of them. Prepare votes took 1 to 3.6 s, and views timed out.

Each link got its own remedy, so that none has to be perfect.

## The third run

The questions: is the loop broken, and is the new code better than commit 3a251990 on the same machines? 112 machines start, and those with the most steal in a probe are left out.
The 100 that remained had AVX-512, and still lost 0.1 to 0.4 cores at the median, 0.9 to 1.8 at the 90th percentile and 2.5 to 3.9 at worst. Each figure is one run of 15 to 40 s; the two builds did not alternate three times. No run had a violation.

| ms | 3a251990 | c7610744 | Target |
|---|---|---|---|
| `healthy`: p50 / p99 | 375 / 552 | 354 / 530 | 350 / 500 |
| `peak-day`: p50 / p99; maximum | 433 / 657; 1,231 | 384 / 572; **1,594** | p99 650 |
| `peak-burst`: p50 / p99; maximum | 456 / 950; 1,878 | 437 / 855; 1,483 | p99 800 |
| `peak-region-outage`: maximum; longest stall | 3,585; 4,573 | 2,112; 1,005 | 2,000 |
| Its p99 from 2 s after the onset; during the return | 791; 802 | **836; 983** | 850 |
| At the tip, after 20 s frozen | 12,384 | 12,309 | 20,000 after 35 s |
| Slots that a backup decided, of 160 | 30 | **70** | |
| `peak-overload`: goodput; other banks' p99; backlog cleared | Not run here | 457,875; 1,204; 24.5 s | 300,000; 1,000 |
| `peak-uneven` | Not run | **178,351 a second, 1.8 million unfinished** | |

**Better machines explain most of the change from the first table.** The old commit's `peak-burst` went from a p99 of 8,313 to 950 ms, and its return from 22.5 to 12.4 s, without a change of code. The new code adds 20 to 50 ms at the median,
20 to 95 at the p99, and the onset of an outage. It did not speed up the return, and its p99 during an outage is worse, probably because the frozen region held the central leaders.

| c7610744 | `healthy` | `peak-day` | `peak-burst` |
|---|---|---|---|
| **A request,** typical / slowest 1%, as a multiple of the limit | 1.12 / 1.09 | 1.21 / 1.18 | 1.38 / 1.76 |
| **Phases** of the median slot: ms until half / 90% / the last of the machines had the proposal | 58 / 94 / 98 | 65 / 94 / 114 | 76 / 104 / 132 |
| sent a prepare vote | 59 / 94 / 115 | 72 / 99 / 136 | 78 / 110 / 155 |
| sent a commit vote | 117 / 128 / 140 | 131 / 140 / 159 | 146 / 154 / 185 |
| the certificate | 177 / 194 / 202 | 193 / 206 / 231 | 206 / 223 / 253 |
| executed the block | 181 / 196 / 216 | 200 / 214 / 313 | 223 / 243 / 371 |
| The same in the slowest 1% of the slots | 220 / 231 / 318 | 229 / 243 / 987 | 385 / 405 / 890 |
| **Usage.** Computing: cores of a validator, and its share | 0.21, 10% | 0.71, 18% | 0.94, 24% |
| Sending: Mbit/s of the median and the highest machine | 32; 81 | 318; 891 | 406; 1,318 |
| On disk | 2% | 9% | 15% |
| **The last machines:** their stolen cores | 1.0 to 2.5 | 3.9, last in 40 of 80 slots | 2.3 to 3.0 |

The median slot at 300,000 a second is only 29 ms later than at 15,000. What remains of the p50 is the seal, 91 and 104 ms before the slot at the peak, and of the p99 the machines whose hosts take their cores.

**The loop is broken for a few slow machines, and not for a third.** In `peak-uneven` a changing 33 validators have a fifth of their cores, so every quorum needs all the others, including those with steal. Half of the prepare votes came 277 ms into the median slot,
backups decided 59 of 76 slots, and there were 303,000 requests for batches, 192,000 refused batches and 1,149 failovers. Repeats stayed at 10% of the bytes and execution at 47 ms a block, so the index is no longer the cause.
The mean wait for batches was 932 ms, with the median machine at 1.7 of six cores and 18% of its link. So batches are waited for, probably behind slow relays and refusals; that was not isolated. [KB441](bugs/kb441-slow-third-at-the-peak.md) has the causes, and corrects this reading.

## What stands in the way

1. Batches that pass through a slow validator, or that it refused: `peak-uneven`, and probably the p99 of `peak-burst`.
2. A region's return slows everybody, and gave the outage's slowest transfer, 6 s after it.
3. The seal's margin, which is a fifth of the p50 at the peak.
4. The largest bank's backlog after an overload (KB413).

The runs took 379 core-hours. About 27 of them were idle: a schedule was refused because its planner, the old binary, lacked a scenario, and that was noticed two minutes later.
