# KB451: 400 validators become slow when a tenth fail during a change of the set

Found by a model. Open. `simulate bench reconfiguration --validators 400 --rate 1500 --even-leaders`, one run of 27 minutes: 40 validators freeze, and 40 others are replaced.

No invariant failed and every transfer was finalized, but the p99 was 4.6 s, the maximum 7.6 s, and one validator published no block for 16.5 s. With 200 validators the p99 was 746 ms, and the longest stall 554.

From the onset to the end, voters request 1,000 to 4,000 batches in most seconds, views reach their deadlines, and escalations send votes and certificates of 17 kB to all 399 peers. Those fill a validator's core for up to 145 ms,
which exceeds the failure detector's slack: peers were found silent 199,000 times, where the frozen ones explain 16,000. Each of these can cause the next, and which one starts it is not traced.
No remedy was tried. Steps 1 and 3 of [the plan](../scale.md#the-plan-for-1000) shrink the certificates.
