# KB802: a moment's failure sent a whole window to the coin views

**Found by** a model, when KB700's fix changed seed 2 of KB450's halt in `simulate check-targets`. It is in 0.5.0 too.

**Cause.** Faulty validators time out the leader views of a whole window in advance. L4 joins fewer than `f + 1` timeouts if the other live validators are no quorum, and did so in every slot.
So a validator that saw one honest peer down, as at the start of a halt, timed out up to `W` slots. With the faulty `f`, all others had to join it.

**Fix.** That rule now applies only from 1 s before an imminent slot, like the other early timeouts.

**Test.** `a_short_outage_beside_premature_timeouts_costs_no_window_of_coin_views`: 52 coin slots without the fix, and at most 16 with it.

KB450's halt, seeds 1 to 8, one run each:

| Variant | Coin slots | p50, s | Maximum, s (limit 14) |
|---|---|---|---|
| 0.5.0 | 40 to 44; seed 2 has 9 | 3.7 to 5.3; seed 2 has 1.9 | 21.1, 12.8, infinite, 22.8, 24.9, 19.6, 20.8, 18.1 |
| With KB700's fix | 39 to 43; seed 3 has 8 | 4.3 to 4.8; seed 3 has 1.8 | 18.4, infinite, 25.6, 25.8, 24.1, 23.2, 25.0, 17.8 |
| The same, but relays keep expired entries | Not read | 4.2 to 5.4; seed 2 has 1.7 | 19.9, 14.6, infinite in the other six |
| With this fix too | 6 to 12 | 1.7 to 3.6 | 17.8, 15.1, 24.5, 22.5, 19.1, 14.2, 20.5, 14.4 |

**What remains.** No seed meets the limit, and in 0.5.0 seed 2 did. Banks whose home validator is honest wait at most 13.3 s in all eight, so the rest concerns banks with a faulty home. Its cause is not isolated (KB450).
