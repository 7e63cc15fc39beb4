# KB34: a proved `expired` for a paid transfer after a restore from backup

Found by a model tester on release 0.3.1.

## Symptom

A validator lost history objects and recorded that in its cold store's summary. It was then restored from a backup and synced a state. From then on it answered `expired` for paid transfers,
with `/readyz` at 200. Two such validators of four proved the absence, and `transfer submit` paid a row again.

## Cause

The adoption copied the summary's ids of lost files into the manifest. The backup's manifest still relied on those files, and its only gap covered the slots after the backup.
A search skips lost files, so it met neither an entry nor a gap. One lost object suffices if the stored summary was already incomplete from that table's time; a test confirms that.

## Fix

- An adoption that marks a listed file as lost adds a gap over that file's time, from where the summary is incomplete. Any catalog counts as listing the file, so no object is read.
- The hole needs a lost id, and those ids are never removed. So a manifest or summary of version 3 without one is sound, and the upgrade costs it nothing. One with a lost id is rechecked, like version 2.
- Version 4 adds a second trailer to mark that. A new number in the first trailer would have made a rollback to 0.3.1 recheck all history.

Rejected: not copying the ids. A damaged file that is still partly readable would be found lost again by each adopter, and the summary's own lost tables would become gaps although it has their replacements.

## Tests

`crates/storage/tests/index/coverage.rs` checks the invariant on a copy of the disks after each step: no applied entry is absent, before or after the refill of all gaps. The second check matters,
because a gap of other slots hides a hole until it closes. Its three tests (the reported sequence, one lost object, and random losses, backups and adoptions) fail without the fix.
The sample `index-hole-v3` was written by the unfixed code.

## Case

The tester's script passes: all 20 transfers stay `finalized`, and the second submission is `already_finalized`.

## Cost

An index that lost a history table under 0.3.0 or 0.3.1 reads the blocks of that time again, or of all its catalogs' time. If that reaches into the last three windows, the validator is not ready meanwhile.
