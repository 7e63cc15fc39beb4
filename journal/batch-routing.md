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
