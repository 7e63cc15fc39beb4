# KB87: a validator at a thread limit aborted

- **Found by** a model tester.
- **Symptom.** At `TasksMax`, `pids.max` or `RLIMIT_NPROC`, the first submission after 10 idle seconds aborted the process.
- **Cause.** Tokio's blocking threads exit after 10 s, and `spawn_blocking` panics if it has none and cannot start one.
- **Fix.** The API's and the cold store's runtimes start one blocking thread at once, and keep every thread. At the limit, jobs queue for those threads.
- **Limit.** A validator cannot start while the limit leaves it too few threads.
- **Test.** `process::tests::an_idle_blocking_thread_does_not_exit` in `delmora-node`. The tester's case, which sets the limit on a running validator, passes.
- **Cost.** Idle threads keep their stacks.
- **Without the fix.** The test fails without the API runtime's `thread_keep_alive`. It covers neither the first thread nor the cold store's runtime.
