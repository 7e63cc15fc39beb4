# KB67: one member's conflicts cut the chain's capacity to an eighth

A model tester had one member reuse ids at 20% of the capacity. Blocks were 12 to 16% full, and half of the other members' transfers waited for ever longer. No validator was faulty.

Skipped bytes count as their origin's waste, and penalized origins together got an eighth of each block and of the credit, even if the rest stayed empty.

**The penalty cannot be kept from honest origins.** A member can send different bodies with one id to several origins at the same moment. None of them can know of the others, and all but one are skipped. To its peers such an origin looks like a faulty one that colludes with the member.
So the promise that replays get no honest origin penalized, and fill at most an eighth of any block, is replaced by a harmless penalty:

- Penalized origins share an eighth of a full block, take further turns as one member, and use all spare bytes.
- The credit ignores the penalty.
- Their superseded batches stay charged for 16 slots instead of 64. The design had left that open. With 64, copies at 30% of the capacity beside the conflicts left up to 92 of another member's transfers waiting for over 4 s.
  With 2 or 8, `repeat-flooder` at 10 validators had a p99 of 1.0 to 1.5 s, against 0.6 s in 0.3.1 and 0.7 s with 16.
  That step also depended on the order of a hash map, when an origin crossed the limit in it, so such a simulation was not deterministic.

| Rejected | Why |
|---|---|
| Only spare bytes for penalized origins | The member floods through the one origin that it left without a penalty: 1,007 transfers unfinished in `overload` at 13 validators |
| Charging the debtor | A faulty origin would replay an honest member's transfers |

Tests, in `isolation.rs`: `conflicts_at_every_origin_leave_the_capacity_to_other_members`, `a_flood_through_the_only_origin_without_a_penalty_starves_no_other_member` and `conflicts_and_copies_at_every_origin_starve_no_other_member`. Each failed before its rule.
`origins_that_replay_lose_block_space` keeps its limit of 25% repeats, now at a load of 85% of the capacity, and at the old load it limits the latency. That test passes without any penalty too, so
`origins_that_seal_repeats_of_several_members_get_the_share_of_one` was added, which leaves 672 transfers unapplied without it.
The tester's script passes: 19,465 of 19,470 transfers applied, as in its control, and a latency of 0.2 s.

Cost: replays fill spare bytes, and so the archive. Under `replayer` at three eighths of the capacity, repeats are 34% of all transfers instead of 5%.
One seed of `repeat-flooder,silent-relay,abstainer,premature-timeouts` at 31 validators had a p99 of 1,507 ms instead of 937. It meets its limit again since the later fixes of [KB2](kb2-floods-starve-banks.md#cost).
