# KB607: a state sync on a slow disk deleted the intact permanent log

- **Found by** a model tester.
- **Symptom.** `discarding a permanent log of another chain` on a chain without a fork, in 7 of 23 state syncs with fsyncs of 1 s. The validator fetched every record again.
- **Cause.** A state sync advances the log, waits for the index, and then publishes the state. Meanwhile the rebuild combined the old state's slots with the new gap, ran out of slots, and took the differing hash for a fork.
- **Fix.** Running out of slots proves nothing while the log has a later record than those slots. The step then ends, and keeps its progress.
- **Rejected.** Reading the state under the commit lock: the rebuild would wait for every fsync of the archive, and an append also advances the log first.
- **Test.** `a_rebuild_step_with_the_slots_from_before_a_state_sync_discards_no_file` runs that interleaving.
- **Cost.** None.
