# KB451: 400 validators become slow when a tenth fail during a change of the set

Found by a model. Open. `simulate bench reconfiguration --validators 400 --rate 1500 --even-leaders`, one run of 27 minutes: 40 validators freeze, and 40 others are replaced.

No invariant failed and every transfer was finalized, but the p99 was 4.6 s, the maximum 7.6 s, and one validator published no block for 16.5 s. With 200 validators the p99 was 746 ms, and the longest stall 554.

From the onset to the end, voters request 1,000 to 4,000 batches in most seconds, views reach their deadlines, and escalations send votes and certificates of 17 kB to all 399 peers. Those fill a validator's core for up to 145 ms,
which exceeds the failure detector's slack: peers were found silent 199,000 times, where the frozen ones explain 16,000. Each of these can cause the next, and which one starts it is not traced.
Steps 1 and 3 of [the plan](../scale.md#the-plan-for-1000) shrink the certificates.

## On release 0.5.0

The rules for [overloaded validators](kb441-slow-third-at-the-peak.md) did not help. The same command has a p99 of 4.2 s, a maximum of 9.8 s, a stall of 19.8 s at one validator, and 210,000 findings of silence. No other remedy was tried.

One guess at the start, from the code: the 40 frozen validators are neighbors in the ring of watchers, so most of their watchers freeze with them, and only an overdue status reveals them, after 8 s at this size.
That cannot be all, since voters still request 1,000 to 3,600 batches a second 20 s after the onset.

The run is too long for CI. The known miss is `bench reconfiguration --validators 100 --rate 1500 --even-leaders --cpu-cost-factor 8`, in which a certificate to all peers costs as much (calculated).
Its stall is 845 ms against a target of 600. It shows the burst of requests at the onset, but then recovers, so it does not reproduce the lasting slowness. Neither did a factor of 12, and 64 validators with a factor of 20 are saturated before the fault.
