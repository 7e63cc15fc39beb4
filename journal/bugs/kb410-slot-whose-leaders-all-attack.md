# KB410: a slot whose leaders are all attackers misses the latency target

Found by a model when a genesis of version 4 drew other leaders. Partly fixed.

All figures are from `simulate bench healthy --duration-s 14 --validators 22 --rate 3300 --misbehaviors partial-leader,abstainer --genesis-seed N`, one run each.
"p99" covers the transfers from 10 s after the start, and its target is 1,500 ms.

**Cause.** The attacker withholds its proposal from exactly `f` honest validators. Their timeouts are one too few to join (L4), so its view lasts until the deadline of the prepare certificate: 850 ms, or 1,450 ms while the chain is behind.
Suspects (L6) avoid that cost, but two kinds of view were exempt: that of a slot's last leader, and sampled views. Until the schedule passes over the attackers, 64 slots after their failures, about one slot in a hundred has four of them as its leaders.
Such a slot waited 875 ms for the last leader and took 390 ms for a sampled view, which gave a p99 of 1,516 ms. Each attacker that won a sampled view added 0.9 s or more.

Version 4 is no cause. Both versions draw leaders by the same code, and the traces show only the order. Every seed of a benchmark shared one genesis, so all earlier runs had one order of leaders.
The first guess was version 4's larger certificate of execution votes; without it the p99 was 1,520 ms.

**Fix.** The last leader was exempt because a coin view cost more than a deadline, which sampled views have reversed. A validator now times out the last leader if all leaders are suspects, and a sampled view whose winner is one, as long as a sampled view follows.
Only timeouts move, and V5 and C4 allow them at any time, so the rule holds in version 3 too. A validator of release 0.4.0 waits for its deadline, or joins `f + 1` timeouts of a leader view.

| Option | Misses among genesis seeds 0 to 31 | Median p99, ms |
|---|---|---|
| None | 7 | 1,322 |
| Time out the last suspect and suspect winners (chosen) | 1 | 636 |
| Also skip winners that led the same slot, and release the coin early if two of the sample are suspects | 1 | 634 |

The rule needs a recent block of a leader view, since under asynchrony every leader fails and the suspects are arbitrary. A first version assumed such a block at the start, and raised `asynchrony` from 0.44 to 0.46 cores a validator, over its target.

**Remainder.** An attacker becomes a suspect only when a block shows its failure, and blocks are delivered in order. With genesis seed 25, slot 1 has four attackers as its leaders and two as its first winners.
It takes 8.2 s, no failure counts meanwhile, and the backlog lasts beyond the tenth second: the p99 is 2,749 ms, and the maximum 8,791 ms. These options do not close it:

| Option | Why not |
|---|---|
| Count failures when a certificate arrives, out of order | The first failure of each attacker still costs a deadline, and those make up slot 1 |
| No allowance of 300 ms while one slot holds up the chain | It would save 600 ms in each late view, but honest leaders need it after a halt |
| The [failure detector](../failure-detector.md) | It is built, but these attackers send heartbeats and answer probes |
| Forward a proposal to those that time out without it | A new message, so only for version 4; the attacker can withhold a batch instead |

**Tests.** `proposals_that_just_miss_a_quorum_cost_little_latency` and `a_slot_whose_leaders_are_all_suspects_costs_little_latency` pass.
`a_slot_of_attackers_that_have_not_failed_before_delays_no_transfer_after_10_s` is expected to fail.
