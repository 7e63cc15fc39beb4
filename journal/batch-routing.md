# Batch routing

## Problem

The largest bank sends 26% of the load, 0.78 MB/s. Its validator needs 620 Mbit/s to send that to 99 peers (calculated), in bursts, on a 1 Gbit/s link. Three quarters of
all copies cross a region boundary, and operators pay for those.

## Options

Both are built (`consensus.batch_routing`). `healthy` on 100 two-core machines with 1 Gbit/s, one run each, before request pacing:

| | p50 / p99 ms | Cores, all validators | Frames a second | Cross-region MB/s |
|---|---|---|---|---|
| A relay and a standby in each region (default) | 372 / 540 | 19.5 | 28,000 | 22.9 |
| Direct | 376 / 540 | 19.4 | 56,500 | 227.6 |

Latency and CPU are equal, and relays send a tenth of the cross-region bytes. The standby doubles the minimum, and in return a dead relay costs 30 ms instead of a fetch.
Erasure coding was not built: batches average 7.5 kB, so its shares would be smaller than their headers and proofs.

## Sealing

A transfer that misses its slot waits 250 ms more, so a miss rate of 1% sets the p99.

| Change | p50 / p99 ms | Machines |
|---|---|---|
| Seal for the slot's leader, with a fixed margin | 545 / 1,031 | One core |
| The leader also waits up to 30 ms for origins that supplied the previous slot, with other changes | 448 / 937 | One core |
| The same, margin 20 ms (default) | 372 / 540 | Two cores |
| Margin 35 ms | 384 / 552 | Two cores |

One-core machines are limited by their network tunnels, which share the core, so they hid the gain.

### The margin and the gathering against their floors

The floor of the margin is one regional hop and the verification of the last batches, about 3 ms (calculated). `simulate bench healthy --seal-margin-ms M` with 100 validators, one run each:

| Margin, ms | Gathering, ms | p50 / p99 ms | Cores | Batches that missed their slot |
|---|---|---|---|---|
| 20 (default) | 5 (default) | 366 / 535 | 11.9 | 0 |
| 20 | 2 | 366 / 534 | 12.1 | 0 |
| 20 | 0 | 366 / 534 | 12.2 | 1 |
| 12 | 5 | 359 / 529 | 12.3 | 12 |
| 6 | 5 | 358 / 527 | 12.6 | 20 |
| 3 | 0 | 357 / 525 | 13.0 | 16 |

The gathering lies within the margin and costs nothing. Both at their floors gain 10 ms for 9% more CPU. The defaults stay: batches begin to miss at 12 ms although the simulator has only 1 ms of jitter.

## Slow relays

At 300,000 transfers a second on 100 machines, a block has 270 batches, so every validator relays some of each block, and a region votes when its slowest relay has delivered. Three machines with two stolen cores each handled their messages hundreds of milliseconds late.
Exactly their three regions sent prepare votes 50 to 150 ms after the proposal, in nearly every slot, and the fourth region after 0 to 10. The largest origin had no standbys, so the voters fetched its batches from other regions.

| Option | Verdict |
|---|---|
| Standbys for busy origins | Nine copies of 17 MB/s are 1.2 Gbit/s |
| A relay reports that its offers arrive late | Faulty origins could make any relay report that |
| Erasure coding across a region's relays | It needs no timer, but 1.5 times the bytes and 25 times the messages |
| Relays acknowledge large batches, and each origin avoids the late ones (chosen) | The sample covers every queue on the path, and no third party affects it. A small origin learns slowly, but it has standbys |
| A relay whose status is over two slots behind is avoided (chosen) | It needs no message, and also covers small batches |
| A standby forwards after 10 ms once a block needs the batch (chosen) | It waited 30 ms plus the allowance, 50 in all on those machines |

In the simulator, with 28 validators of which four receive everything 150 ms late, the others requested 63 batches in 4 s without the acknowledgements, and none with them.

Judging *leaders* by the same lag failed. Under attack the chain advances ten slots at once, so an honest status in flight looked ten slots old. With `f` abstainers each such skip spoiled a view, and the settled p99 of `partial-leader,abstainer` rose from 621 to 7,298 ms.
