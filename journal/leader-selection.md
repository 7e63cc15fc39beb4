# Leaders and deadlines against an adversary

## Problem

Backups were neighbours in a fixed order, and failed views fed the median behind the next deadline. In the simulator, 33 consecutive leaders with unavailable blocks raised the p99 to 35 s.
One peer a region supplied all samples of the queueing delay. Seventeen validators that timed out and went silent counted twice, and sent every slot to coin views.

## Options

| Option | Result |
|---|---|
| Seed from the chain hash | Rejected: a proposer grinds it with its timestamp |
| Seed from a coin in every slot | Rejected: two pairings a slot for each validator, and leaders must be known a second ahead anyway, for sealing and beacons |
| Ranks from `network_id` and the slot (chosen) | Predictable, but no block is an input |
| Only the chain passes over failed leaders | Too slow alone: it acts a window, 16 s, after a failure. A header also shows neither an empty block's cause nor a view that its backup finished |
| Each validator blames leaders that omit its own batches | Not built: with `f` abstainers, one wrong honest timeout spoils a view |
| Suspects from commit certificates and block sizes (chosen, L6) | All validators see nearly the same evidence, within a second |
| No leaders in the most distant region | Not built: propagation allows 9 ms less p99 (calculated), but 33 Byzantine validators could then be 44% of the leaders |

## Measurements

`simulate bench healthy --duration-s 34 --placement random --misbehaviors NAME`: 33 of 100 validators, the reference load, seed 1, one run each. The figures are the p99 in ms from 10 s after the start.
Each row adds to the one before. Random placement already scatters the attackers in the old order, so the first row is its good case.

| Version | `unavailable-block` | `partial-leader,abstainer` | `slow-leader` | `empty-block` | `abstainer` |
|---|---|---|---|---|---|
| Fixed order | 3,961 | | 1,352 | 1,645 | 3,297 |
| Drawn leaders, one sample a validator, suspects, and certificates to all regions after a late slot; not measured separately | 2,239 | 2,666 | 1,171 | 1,028 | 642 |
| A deadline for each round | 1,497 | 1,766 | 2,014 | | |
| Backups from the leaders that were just tried | 1,449 | 1,375 | 1,453 | | |
| Consecutive suspects time out in one round, the proposal is due half a round trip sooner, and the changes for the storm | 1,241 | 1,326 | 1,244 | 1,031 | |

The shorter deadline turns a slow leader's late block into a failed view, which costs more. Tried backups remove most slots with two new failures.
With `--placement regional`, the first two columns end at 1,374 and 1,346. `echo-delayer` fell from 805 to 608, where a healthy network has 534.

## The fallback storm

`simulate bench fallback-storm`, one run each. A healthy second has 86,000 messages.

| Version | Backlog cleared, s | Peak messages a second | Slots in coin views |
|---|---|---|---|
| Fixed order, before peers had message budgets (D8) | 3.1 | 611,000 | 0 |
| With budgets and the shorter deadlines | 8.1 | 958,000 | 24 |
| Voting deadlines grow 50 ms for each overdue slot beyond eight | 8.5 | 628,000 | 9 |
| The proposal's too, and a halt does not widen the certificates' audience | 7.8 | 500,000 | 0 |
| State goes through collectors first (R5) | 3.5 | 348,000 | 0 |

The first guess blamed the deadlines alone. A trace then showed the returning region's timeouts taking effect 1.6 s late. They queued behind its state, for which 25 validators shared one budget.
Of the remaining peak, up to 163,000 messages are batches that the region fetches one by one.

## Weaknesses

- Combinations of mocks did far worse than each alone: see [combined-attacks.md](combined-attacks.md).
- An attacker that behaves in view 0 and fails only as a backup of another attacker defeats the choice of tried backups, once in 2,400 slots for each of its validators.
- A leader that includes over a third of the usual bytes and batches is no suspect. Nor is anyone judged by size below eight batches a block.
- The figures above have one order of leaders, which `--genesis-seed` now varies. Others showed the cost of a slot whose leaders are all attackers: see [KB410](bugs/kb410-slot-whose-leaders-all-attack.md).
