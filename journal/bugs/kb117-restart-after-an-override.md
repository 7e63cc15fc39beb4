# KB117: a restart shortly after an override halted the chain again

Found by a model tester. Two of four validators restored marked backups, and one resumed the chain with `--override-signing-floor`. After a restart within seconds, it awaited a signing floor again, and no quorum was left to set one.

## Cause

Every start counted the same loss again until a prune passed it, and the flag has no effect past its slot. Three kinds of evidence outlived the override: `wal/damaged`, a gap between WAL records, and a lost staged batch.
On real processes the marker and a corrupt record each halted the chain for the 70 s observed.

## Fix

- A gap or a lost batch that precedes a rejoin record with `is_state_lost` no longer counts. The floor or override that ends that state covers every earlier record. Damage after that record still counts, and a start that finds some always logs a new one.
- The recovery creates the marker only if its repairs remove the evidence. A gap before a retained record needs none.
- `GroupWriter` removes the marker after the fsync of a rejoin record with an override in effect, and before it confirms that fsync. Only a record that the running process appends counts, so a marked backup that contains an override is still lost state.

Rejected:

- Ignoring the marker if the WAL contains an override, or acknowledging it in the marker's content. A backup contains both, and `touch` changes neither, so a stale backup would sign.
- Removing the marker as soon as the loss is logged. A device that loses that last write would leave an unmarked backup, without any operator's override.
- A file with the index of the acknowledged gap. It would outlive the removal of all WAL files, and then hide gaps of the new log.

## Tests

`wal_damage` in `delmora-persistence` has one test for each kind of evidence, and `an_override_of_a_restored_backup_survives_a_restart` is the tester's schedule. All four fail without the fix.
`a_marked_backup_that_contains_an_override_counts_as_lost_state` excludes the first rejected option. Both runs on real processes now end with four ready validators.

## Cost

One unlink and one directory fsync for each override. No format changes.
