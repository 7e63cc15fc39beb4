# KB15: past CPU saturation the backlog outlasts the load

Measurements of release 0.3.0 ended after 125 s with a backlog. The question was whether anything never finishes. Nothing of that kind was found, and no code changed.

| Run | Result |
|---|---|
| Simulator, `saturation` at 16 validators | Nothing is unfinished, and the latency is normal as soon as the backlog has cleared |
| Simulator, `healthy --cpu-cost-factor 20` at 13 and 22 validators | Nothing is unfinished |
| `delmora bench saturation --validators 4 --rate 1000 --drain-timeout 400` on six shared cores | All 363,083 transfers were finalized, the slowest after 124 s. The backlog lasted until the slowdown had ended |
| The same at `--rate 5000`, on a machine with a load average of about 150 | 588,000 of 1,817,000 were open after the 400 s. The load generator lagged by 4 s, so this run shows nothing about the validators |
| The same at `--rate 4000`, in a later run | All 1,451,761 were finalized, the slowest after 125 s |
| Four processes that stay eight times slower, at 1,000 a second with 100,000 for 7 s; two seeds | All of about 956,000 were finalized. The backlog cleared 159 and 113 s after the surge, and the latency was normal at once |
| Simulator, `--cpu-cost-factor` 100 and 200 at 4 or 7 validators, with a long `--drain-timeout-s` | Nothing is unfinished; the slowest takes 39 to 89 s |
| The same with 600 | At most ten slots in 600 s, even at ten transfers a second. The protocol's own messages saturate such a CPU, so nothing clears |

`the_backlog_of_saturated_cpus_clears_after_the_load` asserts that a backlog clears while the CPUs stay slow.

**A limit: the goodput collapses.** In the third run it fell to 90 a second in the surges, against a mean of 1,181. Blocks were 3% full, and banks resubmitted 885,000 transfers and got 591,000 `overloaded` answers.
So the limit is probably admission, which has the lowest priority, and not the chain. The simulator, whose API is a model, keeps 86% of its peak. Its two known misses of `saturation` record the bug.

The limit of about 250 assertions a second was not examined again.
