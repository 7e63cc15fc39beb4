# KB96: tests that fail by chance

A model tester's run of `.ci/run` on a loaded machine failed: `test_promises_hold_under_faults` had recorded no id that was applied again after its retention.

The test ends after a number of slots, while its random workload starts operations in wall time, and fewer on a loaded machine. It now verifies the growing record until every event that it asserts has occurred, and only then stops the workload.
The faults, the workload and the final assertions are unchanged.

The other tests named with it:

| Test | Finding |
|---|---|
| The reply budget test | It runs in the simulator with a fixed seed, so load cannot affect it. Only a change of the code can |
| The concurrent renewal test | Its one failure was a product fault: a probe got no proof while the other command had the id pending. 0.3.1 repeats such probes |
| The flood tests' 10 s | They require real validators to stay on schedule, which a starved machine cannot. The limit is unchanged |
| The flood memory test | It measures resident memory after fixed loads. No cause of a chance failure was isolated, and it is unchanged |

`small_requests_in_a_halt_are_refused_within_the_memory_limit` also failed on a loaded machine, with a reset connection. A request that is refused before its body arrives leaves a charged entry in its connection's HTTP/2 table,
and scheduling decides how many do. With enough of them the client exceeds its share, and the validator closes its largest connections, as documented. The test now repeats a connection once,
and only if the validator has counted such a closure. It counts only the refusals of the 100 complete connections, and keeps its limits.

A model tester judged that change, and two others, weaker than the tests of 0.3.1.

| Test | Why it had changed | Now |
|---|---|---|
| `small_requests_in_a_halt_are_refused_within_the_memory_limit` | The old assertion held by chance: with a client on several threads, 0.3.1 and this release each closed 7 to 15 connections in three runs, though not the one in use. With one thread both closed none | It uses one thread and allows no closure at all. `small_requests_with_late_bodies_stay_within_the_memory_limit` keeps the other client |
| `the_kernels_queues_are_small_and_charged` | The shared JSON encoding is now charged, so it asked for the binary format | It checks both formats with the old bounds, and subtracts the encoding's length |
| `equal_arguments_yield_identical_directories` | A deployment now has a WAL, whose files have random salts | It compares the WAL's names without salts, sizes and records, and excludes no other file |

`unarchived_block_is_restored_from_staged_batches_without_peers` failed in 1 of 114 runs with up to 30 copies on one core, in its precondition that the first transfer is staged.
The likely cause: groups of batches under 64 KiB go to the WAL instead, and the time of a seal decides a batch's size. The test now stages every batch. It also runs only three validators, so that the tested one cannot fall behind and sync a block,
which would wait for the failing archive. Its assertions are unchanged, and 300 of 300 such runs passed.

## Mock networks with one id

`result_files_hold_statuses_and_receipts_that_verify_offline` got `pending` for its expired row in 3 of 18 concurrent runs of the suite, and in none of 60 alone.
Mock networks had fixed keys, so two that started in one millisecond had one id and shared their records of dates. Another test's later date then keeps the row open. That cause is inferred from the code. Each mock network now has its own keys.

## The flood of offers and requests

`valid_floods_are_limited_and_stall_nobody` failed in two CI runs after the fixes of release 0.5.0, both times in its flood of `BatchOffer`, `Request` and `Manifest`. The same test ran against both binaries, side by side:

| Cores | Failures with 0.5.0 | With the fixes |
|---|---|---|
| Three for each run | Not run | 0 of 4 |
| Two for a pair of runs, beside the simulator's tests | 0 of 6 | 0 of 6 |
| Three for six runs and six busy loops | 6 of 12 | 11 of 12 |

In two runs each, the five busiest validators together took 7.1 s of CPU time in that flood with 0.5.0, and 7.0 s with the fixes. Their threads that decode consensus messages took about a third more.
So the test measures the machine's spare CPU time, and the last row does not exclude a small loss. Its limits and load are unchanged; nextest now runs it alone.
