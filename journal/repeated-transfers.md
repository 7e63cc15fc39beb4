# Repeats and block space

This is the design of release 0.2.0. [bounded-pipeline.md](bounded-pipeline.md) replaces it.

## Problem

Banks resend to other validators during a halt, and each origin sealed its copy. In `simulate bench retry-storm --outage-s 20` with 31 validators, 56% of all transfers in blocks
were repeats and the backlog never cleared. Ten origins that replayed old transfers took 64%.

## Honest repeats

The same benchmark with 16 validators, one run each. Each row removes or adds one change to the design as it was then, in which a batch was dropped at a quarter of repeats.

| Variant | Repeats | Backlog cleared, s |
|---|---|---|
| Drop decided transfers, defer sealed ones, random order | 10.2% | 6.5 |
| Without deferral | 25.2% | 11.0 |
| Oldest first instead of random order | 12.7% | 9.3 |
| Without repeating a late proposer's batches ([batch selection](batch-selection.md)) | 7.2% | 6.5 |
| The smaller side of a partition seals nothing (removed) | 13.0% | 9.7 |

With a halt of 60 s at a tenth of the load, oldest first was slightly better than random order: 4.0% against 4.7%. Dropping a batch at an eighth of repeats took that run from over 5% to 4.0%.
A halt of 120 s then has 2.5% repeats, and a goodput of 97% of capacity while it clears. Short partitions stay above 5%; probably both sides seal the same transfers for slots that are decided concurrently.

`fallback-storm` with 100 validators cleared in 6.9 s. Proposers took batches that only their side held, and all others fetched them from that one link. It clears in 2.6 s with a resend at the first miss
after a link reset; the leader deadlines changed between those two runs too.

## Byzantine origins

Anyone can copy a pending transfer into an earlier position, so a repeat of a transfer that was applied just before counts against nobody. `--misbehaviors`, for banks whose home validator is honest:

| Attack | Validators | Variant | p99 ms | Repeats |
|---|---|---|---|---|
| `replayer,leader-only-origin` | 31 | No limit on wasteful origins | 910 | 56% |
| | 31 | With the limit (D11) | 749 | 19% |
| `replayer` | 31 | No limit; these replays fit beside the honest load | 530 | 59% |
| | 31 | With the limit | 695 | 29% |
| | 100 | Slow start from a 64th of a block | 7,244 | 22% |
| | 100 | From twice the origin's throughput, and five free slots instead of four | 753 | 27% |

Replays that wait in the pool made the largest origin reach its share in every slot, which restarted its slow start.

## What remains

- A bank whose own validator is wasteful waits until its client fails over.
- A colluding bank's new transfers are not waste, and make up for batches that were sent only to the leader.

## The free allowance under overload

`simulate bench overload --duration-s 10 --validators 13`, for the banks other than the bulk one. Its regression test runs seed 1, and failed with five free slots.

| Free slots | Slow start begins at | Seeds | p99 above 750 ms | Maximum above 2 s |
|---|---|---|---|---|
| 4, an earlier build | A 64th of a block | 16 | 2 | 0 |
| 5 | Twice the throughput | 16 | 5 | 5 |
| 5 | The same, but at most a quarter of a block | 9 | 2 | 1 |
| 4 | The same, but at most a quarter of a block | 9 | 2 | 4 |
| 4 (chosen) | Twice the throughput | 19 | 5 | 0 |

The nine seeds are among the worst of the second row. The chosen variant passes seed 1 and has no long tail, but a quarter of its seeds still miss, by up to 1,071 ms. The cause is unknown.
Under `replayer` with 100 validators and two seeds, banks with an honest home have a p99 of 746 and 771 ms with four slots, and 744 and 765 with five. All banks have 1,357 and 1,350 ms, against 1,615 and 1,633.
