# KB31: a quorum of an ended set forks the chain

Found by a model tester, on release 0.3.1.

**Symptom.** A network grew from 4 to 10 validators. Three genesis validators, which is `f`, then started with empty directories or old backups. They finalized a second chain, and one payment got two valid receipts.

**Cause.** A validator learned of its loss only from watermarks that peers return, and it asks only the sets that its directory knows. The three were a quorum of that set, and had all forgotten each other's watermarks.
`trusted_configuration` filtered messages, but did not delay the end of the rejoin, so a genesis of one validator ignored it.

**Fix.** A validator now knows of the loss without peers.

- A WAL without a rejoin record is lost state. `delmora init` writes that record for a first start.
- `wal/origin` holds its own birth time. A copy has another one, and the start then creates the damage marker. The file is replaced at each start and stop, since `cp` over an existing file keeps its birth time.
- A validator with lost state answers no client before it has reached `f + 1` peers that can sign. Without that rule the three would have been `ready` at slot 0, and would have called paid transfers `unknown`.
- It is not ready before its `trusted_configuration` is proved.
- A conflicting certificate or anchor ends the process with `StopReason::ConflictingChain`, instead of a panic or an endless retry.

`/readyz` names `bootstrap_peers`, with which such validators reach the real chain.

**What remains.** A block-level snapshot keeps birth times, and a backup from 0.3.1 has no `wal/origin`. The runbook has operators create `wal/damaged`. No rule can replace that step: `q` validators that are restored from snapshots
while their peers' messages are delayed have the same disks and inputs as `q` that restart while their peers are down, and those must sign.

**Rejected options.**

- Trusting an empty directory shortly after the genesis time: a clock that resets to 1970 would fork.
- The highest configuration number in a file beside the key: the unit cannot write there, and a snapshot of the machine restores it too.
- Proofs from unknown dialers: the second chain can be finalized before they arrive.
- The inode number alone: file systems reuse it after `rm` and `cp`. The change time: `chown -R` on all validators would halt the chain.

**Tests.** `fault_cases::lost_quorum` in the simulator, `copy_detection::tests` and `startup::a_copied_directory_is_lost_state_without_any_peer` in the node.
The tester's five variants show no fork. That includes the restored backups, with the script unchanged and so without the marker.
With one `bootstrap_peers` entry, the lost validators of three variants then signed on the real chain within 50 s.

**Cost.** One command before a first start. A moved directory costs a signing floor, 32 s by default, and more than `f` copies at once halt the chain unless `wal/origin` is deleted in them.
