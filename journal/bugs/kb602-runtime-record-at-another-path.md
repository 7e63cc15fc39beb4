# KB602: the runtime record was ignored at another path

- **Found by** a model tester.
- **Symptom.** Without a reboot, all validators started from snapshots at another path, and the chain forked, although each host's record was above its WAL. A rename of three directories with the fourth validator away halted the chain.
- **Cause.** A record counted only for the hash of its directory's path. The reason was that a sample which a test extracts twice is no rollback.
- **Fix.** The record belongs to the key. A position holds a count of fsyncs and the tag of the process, so it identifies a WAL at any path, both to prove a loss and to confirm. The hash of the path is still written, for a rollback to 0.5.0.
- **Rejected.** Identifying the directory by `wal/origin`: each start replaces that file, and a block-level snapshot preserves it.
- **Tests.** `the_runtime_record_exposes_snapshots_at_another_path` and `a_quorum_restarts_alone_after_a_cleanup_of_its_records_and_a_rename`. A unit test required the old rule, and now requires this one.
- **Cost.** Two copies of one validator on one host share a record, so the older has lost state. Tests of the same sample therefore take turns, by a lock, and delete the records first.
