# KB68: a halt of five minutes after a suspension

Two model testers suspended hosts that the quorum needed. `CLOCK_MONOTONIC` excludes a suspend, so the correct wall clock looked like a forward step and was ignored for five minutes.
The validator withheld its prepare votes for as long as it had slept.

- The node reads `CLOCK_BOOTTIME`, which covers suspend to RAM.
- A paused virtual machine stops that clock too. So a hold ends once the local clocks of `f + 1` peers agree with the own wall clock. After a step of all clocks the honest peers hold it too, and do not agree.

If at most `f` validators kept running, a pause cannot be told from a step of all clocks: the chain's time then lags for five minutes.

Test: `the_chain_resumes_after_a_suspension_of_hosts_that_the_quorum_needs`, in the simulator, which fails without the second rule. `the_monotonic_clock_and_timers_include_a_suspend` shows the first, with a substitute for `clock_gettime` that adds a suspend to `CLOCK_BOOTTIME` only.
Both variants of the tester's script pass: the next block came 0.1 s after the resumption.

Cost: `f` Byzantine validators and one honest host that boots during a step of all clocks can end the hold.

## After release 0.4.0

Waiting no longer accepts a step. If at most `f` signing validators kept running, a pause of virtual machines equals a step of all clocks, so the chain continues behind the wall clocks, and `/readyz` prints the `resume` that ends the lag.
With two of four paused and one down, the running validator's proposals were a pause ahead and would have been deferred that long. A proposer now stamps at most 1 s above the latest median.
Test: `the_chain_continues_behind_the_wall_clocks_after_a_suspension_of_most_hosts`.

The cost above is gone: only signing peers confirm a step, and a host that boots into one signs with the median's time (`neither_waiting_nor_restarts_nor_rolling_reboots_admit_a_step`).

**Limit.** `f` Byzantine validators and one operator's `resume` can confirm a step, as with every rule that trusts `f + 1`.

`the_chain_has_the_right_time_after_a_suspension_of_all_hosts` is expected to fail.
