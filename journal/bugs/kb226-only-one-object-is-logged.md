# KB226: the log named only the first cold object of a fork

- **Found by** a model tester.
- **Symptom.** After an override had abandoned three evicted segments, the log named one object. Once that was moved away, the warning of `/readyz` stayed, and only a restart named the next.
- **Cause.** An eviction step returns one error, and a storage task logged only its first error after a success.
- **Fix.** Each object of another chain is logged once. Every task also logs an error that has changed, at most every 30 s, since some texts differ at each run.
- **Tests.** `each_object_of_a_fork_is_logged_once` fails without the fix, and `a_changed_error_is_logged_at_a_limited_rate` covers the other rule. In the tester's script all three objects are named at once, and the warning ends.
- **Cost.** At most two more log lines a minute for each failing task.
