# KB27: Byzantine leaders that also control the network's delays

The simulator's campaign showed three effects ([findings](../simulator-findings.md)). None affects safety, and every transfer is still finalized.

## Censorship: halved

L5 left the leader views after `2n` blocks from at most `f` proposers. Since S6, any `f + 1` consecutive slots have distinct first leaders, so the second rotation only prolonged the attack. The threshold is now `n`.
It leaves `2f` slots for faulty leaders and for honest ones that are suspects (L6). A lower one would let `f` faulty leaders force coin views without any control of the delays.

- **Test.** `a_censoring_leader_delays_transfers_by_at_most_two_leader_rotations`, which was expected to fail before.
- **Cost.** Coin views begin after `n` such blocks also if the honest leaders are merely slow.
- **No rule ends it.** To a validator, an honest proposal that is delayed beyond its deadline looks like that of a crashed leader, so the next leader must get the slot. A block that omits a batch looks like one whose proposer never got it. `a_censoring_leader_delays_transfers_only_by_its_own_slot` is expected to fail.

## Deadlines at their cap: no fix exists

Views that an attacker delays look like views on a slow network. Deadlines that did not grow there would fail every leader view of such a network. `max_leader_timeout_ms` bounds the cost of each view, and the deadlines fall again with the median of `2f + 1` timely leaders.

## Forced full coin views: no fix exists

Whoever controls the delays can defeat each view that ends on a timer, and leader and sampled views do. Full views exist for that case: they have no timer, and each decides with probability 2/3 or more.
`full_views_decide_at_the_expected_rate_when_the_adversary_defeats_the_samples` tests that. Only their [cost](../coin-views.md) could fall.
