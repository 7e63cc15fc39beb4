# KB503: a snapshot from the moment of a rollback to 0.4.0 matched the runtime record

- **Found by** a model, while it designed the record.
- **Symptom.** A validator stops, a snapshot is taken, release 0.4.0 runs and signs, and the snapshot is restored. The record still equals the WAL, so the validator waits for no silent peer. A quorum of those forks the chain.
- **Cause.** Release 0.4.0 keeps no record, and leaves nothing outside its data directory. Disk and record are as after a plain restart.
- **Fix.** A record confirms no WAL while the chain is below protocol version 4, which is when that release can sign. It still proves a loss, and still carries the clock.

| Rejected | Why |
|---|---|
| A limit on the time between the two processes | Release 0.4.0 signs within a second |
| Only after a stop by a signal | A rollback can follow a crash |
| A link from that release's `clock.json` to the tmpfs, whose access time would show its start | It depends on mount options, a backup tool that follows it would have the same effect, and it puts a dangling link into backups |

- **Test.** `in_protocol_version_3_a_runtime_record_replaces_no_silent_peer`.
- **Cost.** In version 3, a restart that leaves at most `f` validators signing, while one is silent, needs that one or `resume`, as a reboot does. A rolling restart needs nothing.
  A model tester confirmed that halt, and proposed a short gap or a setting. The first is no evidence, and the second outlives its truth at the rollback.
