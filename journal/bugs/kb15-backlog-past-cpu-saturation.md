# KB15: past CPU saturation the backlog outlasts the load

Measurements of release 0.3.0 ended after 125 s with a backlog. The question was whether anything never finishes. Nothing of that kind was found, and no code changed.

| Run | Result |
|---|---|
| Simulator, `saturation` at 16 validators | Nothing is unfinished, and the latency is normal as soon as the backlog has cleared |
| Simulator, `healthy --cpu-cost-factor 20` at 13 and 22 validators | Nothing is unfinished |
| `delmora bench saturation --validators 4 --rate 1000 --drain-timeout 400` on six shared cores | All 363,083 transfers were finalized, the slowest after 124 s. The backlog lasted until the slowdown had ended |
| The same at `--rate 5000`, on a machine with a load average of about 150 | 588,000 of 1,817,000 were open after the 400 s. The load generator lagged by 4 s, so this run shows nothing about the validators |

**Still open: the goodput collapses.** In the third run it fell to 90 a second in the surges, against a mean of 1,181. Blocks were 3% full, and banks resubmitted 885,000 transfers and got 591,000 `overloaded` answers.
So the limit is probably admission, which has the lowest priority, and not the chain. The simulator, whose API is a model, keeps 86% of its peak. Its two known misses of `saturation` record the bug.

The limit of about 250 assertions a second was not examined again.
