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
