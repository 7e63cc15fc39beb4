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
