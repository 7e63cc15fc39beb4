# KB538 and KB537: slow recovery at the peak

Found by measurements of release 0.5.0 on 100 machines. Partly fixed.

## A backlog (KB538)

- **Cause.** After a halt the chain carried 60 to 69 MB/s of 128, while origins held 150 MB and the median validator was half idle. The credit of large blocks is three recent blocks, at least two. Overdue slots follow each other faster and hold less, so it stayed at 64 MB, which took about 1 s to renew.
- **Fix.** It is at least three blocks while the validator is behind. The [window](../request-window.md) and the limit in an overload protect slow validators from that.
- **Result.** With those and the changes to the client and the API, a halt of 9 to 10 s at the peak cleared in 17.9 s instead of 38.9, with up to 103 MB/s, in one run each. The target is 15 s. The credit's own share was not measured apart.
- **Failed.** Four blocks gained nothing in the simulator, whose credit is renewed too fast to be the limit: 3,896 ms against 3,848.
- **What remains.** The eight slots that were open during the halt took 2.5 s, because their first views had timed out, and 13% of the block bytes were repeats. `fallback-storm` and `laggards` were not measured again on processes.
- **Test.** `the_credit_of_large_blocks_rises_behind_the_schedule_and_falls_in_an_overload`.
- **Expected failure.** `the_backlog_of_a_halt_with_large_blocks_clears_within_its_target`: 4,995 ms against 2,452 with seven simulated validators.
- **Cost.** One more block in flight while behind, as with full blocks.

## A region's return (KB537)

The slot traces of two runs show no loop in the core. Nine in ten validators, and so most of the returning region, executed the tip 8 to 10 s after the heal. The figure of 21 to 23 s is that of the last one.
In the second run that machine lost 1.8 of its 4 cores to other guests, and was the last to execute in 236 of 240 slots. Requests fell from 130,732 to 40,673 with the window, which did not move that figure.
Fetching the slots near the tip whole gained 0.1 to 1 s in the simulator's small cut, and was not kept.
