# KB97: the status page was wrong after a restart

- **Found by** a model tester, in a browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Fetched slots entered the median and the chart | Every published block got a `finalized_at_ms` | Blocks that precede readiness have none | `listener::a_block_that_is_fetched_while_catching_up_has_no_finalization_time` |
| A halt of 44 s was shown as 10 s | The stall was counted from the process's start | Until the rejoin, a stall of over 5 s is counted from the start of the missing slot | `a_halt_is_measured_across_a_restart` |
| The first poll named all peers as silent | No peer had connected yet | The page shows "Starting" for up to 3 s | `test_a_starting_validator_names_no_peer_as_silent` |

- **Limit.** For its first 5 s a validator that restarts in a halt reports only that it is catching up. If the chain lagged behind its schedule before the halt, the reported duration includes that lag.
- **Cost.** None.
- **Without the fixes.** Each of the three tests fails with its fix reverted.
