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

## After release 0.5.0

**The goodput no longer falls as the load rises, but the target of 1.5 s is missed.** `saturation` with four validators at `--rate 1300`, shortened to 32 s, alternately, at load averages of 130 to 185:

| | Before | With [the bounds for shared validators](../shared-validators.md) |
|---|---|---|
| Goodput in the last surge | 1,952; 4,630; 3,382 | 5,786; 4,793; 8,392 |
| Small banks' p99 in the second surge, s | 15.7; 6.3; 6.8 | 11.2; 8.4; 4.1 |
| In the last surge | Unfinished in all | Unfinished; unfinished; 6.6 |
| Resubmitted, thousands | 259; 235; 177 | 105; 148; 128 |

**The measured cause.** Requests were traced in a debug build, at `--rate 1000`. In the last surge a small bank's request took a median of 0.6 to 1.8 s until its admission returned, and its block took 0.6 s, or 2.9 s at the 95th percentile.
The I/O thread was the largest user of a validator's CPU, at 2.7 times the admission: 200 banks sent 600 to 800 requests a second of four transfers each. Each step of a request waits for a round over all of them.

| Remedy | Result |
|---|---|
| A small request is never refused as late, and probes pass their connection's receipts; with the other bounds | The table above. `a_saturated_admission_refuses_the_large_bank_and_serves_the_small_one` tests the real API |
| Requests that wait for admission close the window too, so that medium banks send fewer | Kept. Goodput 10,121 and 6,757 against 6,005, and small banks' p99 5.4 and 9.1 s against 5.2: within the noise |
| Refusing a late connection's requests before decoding | Not built. In one traced run, only 3% of the transfers were refused |

What is left is an order of turns by each client's recent use, in place of tokio's queue, and the blocks' own latency, which alone exceeds the target.
