# Two leads about restarts that were no bugs

**A partial failure in `Ledger::install_state`.** A model tester suspected that it reports `Archived` before `StateInstalled`, on which the core aborts.
The durable slot comes from the ledger's tail, which changes after the last step that can fail, and the finalizer queues `StateInstalled` in the same call.
`a_partly_installed_state_is_not_reported_and_its_retry_succeeds` fails a write and an fsync in the archive and in each catalog copy. It passed without any change.

**A validator that restarts in a halt serves no block or receipt** until `q - 1` peers answer. This stays.
Until then it cannot tell its directory from an unmarked snapshot, or from a chain that such snapshots forked, and a node with an old disk must catch up before it answers.
A review proposed serving archived blocks and receipts at once, since they carry certificates. A forked chain has valid certificates too, and clients also need the validator's status and configuration proofs, which a stale disk would understate.
Validators that kept running serve throughout the halt, and `delmora verify DATA_DIR` checks a stopped one.
