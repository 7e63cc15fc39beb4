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

**A wait for the remaining peers.** That argument covers only peers that stay silent. A later run showed the fork with an intact peer that answered 1 s late: three snapshots of four finalized a second chain at once, and the intact validator exited with `ConflictingChain`.
A validator of a restarted quorum now waits for all peers, for a fifth of its tip's age and at most 5 s. It does not wait once `f + 1` peers that can sign have answered, so a single restart costs nothing.
A restart of a quorum with a validator down costs that wait. `a_quorum_of_unmarked_snapshots_waits_for_a_late_intact_peer` fails without the rule, and the run with 1 s now halts without a fork.
It does not help if the intact peers are down, or all belong to a later set that the snapshots do not know.

**Rejected options.**

- Trusting an empty directory shortly after the genesis time: a clock that resets to 1970 would fork.
- The highest configuration number in a file beside the key: the unit cannot write there, and a snapshot of the machine restores it too.
- Proofs from unknown dialers: the second chain can be finalized before they arrive.
- The inode number alone: file systems reuse it after `rm` and `cp`. The change time: `chown -R` on all validators would halt the chain.

**Why the rest has no fix.** Take the state of `q` whole machines at one moment. In one run they lose power and boot while the other validators are down. In the other they run on, and then boot from images of that state while all other messages are delayed.
Disks, clocks and messages are equal, and the first run must sign without an operator. So a rule needs an input from outside the images, and each is absent in some permitted deployment:

| Input | Why it does not close the bug |
|---|---|
| More peers, by a longer wait | Any finite wait loses to a longer delay. An unbounded one halts every restart of a quorum with one validator down |
| The cold store | It is optional, holds only evicted segments, and a start must not wait for it |
| A counter in `/run` | A boot clears it |
| A TPM counter or a VM generation id | Not every host has one, and a generation id ignores the restore of one volume |
| The banks' receipts | They can arrive after the second chain is finalized |

The last four would detect some such rollbacks. None was built.

**Tests.** `fault_cases::lost_quorum` in the simulator, `copy_detection::tests` and `startup::a_copied_directory_is_lost_state_without_any_peer` in the node. `a_quorum_of_unmarked_snapshots_halts` is expected to fail.
The tester's five variants show no fork. That includes the restored backups, with the script unchanged and so without the marker.

**The way back (P4).** The lost validators do not rejoin by themselves if no intact validator that they know still runs: they accept no link from an unknown key. After 90 s all four variants of the tester's script still showed
`awaiting signing floor` with the advice to list `bootstrap_peers`. With one such entry they were ready on the real chain 32 to 34 s after the restart, and served its blocks from slot 1.
In the variant with backups only one of the three got the entry, and the other two learned the set from it.

**Cost.** One command before a first start. A moved directory costs a signing floor, 32 s by default, and more than `f` copies at once halt the chain unless `wal/origin` is deleted in them.

## After release 0.4.0

Fixed by rule R1 ([restarts-and-clocks.md](../restarts-and-clocks.md)). The timeout is gone. "A boot clears a counter in `/run`" is the point of it: after a boot the validators halt instead, until all answer or operators resume them.
`a_quorum_of_unmarked_snapshots_halts` passes unchanged, and the mutations `skip-silent-peers` and `trust-wal-behind-record` fork.

**Limit.** Nothing exposes a snapshot of memory, or snapshots under an hour old of a set in which no honest validator has kept a later watermark. They equal a restart in every input.

## After release 0.5.0

A model tester forked the chain with young snapshots of a whole set and a boot. The recovery from a power loss of all must stay unaided, so only a witness outside the disks can tell the two apart.

| Witness | Result |
|---|---|
| Evicted segments above the tip | Useless: a segment leaves after `local_budget_bytes`, days later by the example's setting |
| A watermark that each validator writes to its cold store every 10 s | Built. A start without a runtime record reads it, and a WAL below it has lost state |
| A file beside the key, with the position | A snapshot of the machine restores it too, and the unit cannot write there |
| A TPM counter | Not built: many hosts and containers have none, and no test machine has one |
| The banks' receipts | They arrive after the second chain is finalized |

The watermark is stored only after its fsync, so a power loss never looks like a rollback. It is signed, so that write access to the store cannot raise a signing floor. It confirms nothing: an old or missing object changes no rule.
The first version read it once, and then overwrote it. A model tester forked the chain with volumes that were mounted 2 s late. The read now repeats every second, a late answer counts like a late peer's, and no write precedes it.
Waiting for the store without a limit was rejected: a power loss of a site often takes its store down too, and would then halt payments until that is back. `/readyz` warns while the watermark cannot be stored.
A set halts instead of forking once more than `f` of its validators have detected their snapshots.

- **Tests.** `cold_stores_expose_snapshots_of_a_whole_set_and_delay_no_common_reboot`, `a_cold_store_that_is_mounted_after_the_start_exposes_a_snapshot` and `a_watermark_of_another_key_in_the_cold_store_is_ignored`.
- **Cost.** 8,640 small writes a day for each validator. A hung store delays the first start after a boot by 5 s.
- **What remains.** The fork, for snapshots under an hour old after a boot, if at most `f` validators have a cold store that answers before they sign, was not restored with them, and was written after the snapshot.
  `snapshots_of_a_whole_set_are_detected_after_a_boot_without_cold_stores` is expected to fail.
