# KB523: a daemon thread inside a call at exit could abort the process

**Found** by a test that failed once; [python-binding.md](../python-binding.md) has the cause. Bytecode still ran below a native frame for a user's `Mapping` of keys, and for finalizers that an allocation started.

**Fix** (`daemon_threads.py`). Such a mapping is copied into a `dict` first. If there are daemon threads, an `atexit` hook stops automatic collections and waits up to 1 s for one in progress.

**Rejected.** A gate that parks daemon threads before each native call: every getter is such a call, and an `atexit` function that waits for such a thread would hang.

**Test.** `test_exit_is_clean_while_a_daemon_thread_runs_user_code_for_a_call`.

**Subclasses.** A property of a subclass of `Transfer` or `UUID` ran below a native frame too. The wrappers now copy such a value into the plain class first. The test's cases `attribute` and `id` abort without that. It costs two type checks for each transfer.
The message of a `ValueError` still takes the `repr` of a field that has a wrong type.
