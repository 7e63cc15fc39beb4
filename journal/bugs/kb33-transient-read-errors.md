# KB33: a short read error destroyed intact data

Found by a model tester on release 0.3.1.

## Symptom

Reads failed with `EIO` for 1.5 s while writes succeeded. Each validator then overwrote both slot tables of its newest segment with an empty one, or at a start both catalogs with the genesis state.
With shared storage that lost finalized blocks on all validators and halted the chain.

## Cause

`File::read_at` returns zeros for a sector that fails, so that checksums confine the damage. Nine callers took those zeros as a reason to discard data: the slot table's writer, the catalog, WAL recovery,
staged batches, the index's manifest, its page repair, uploads, the migration of a version 1 index, and the summary in the cold store. The leads on the WAL and on history files uploaded as zeros were both real.

## Fix

`File::read_confirmed` fails until the same read has failed for 60 s with no success in between, and only then returns zeros. Each of those callers uses it, unless a second copy, parity or memory covers the sector.
Files that cannot be derived are renamed to `NAME.unreadable` before their repair. `docs/storage.md`, Read errors, has the table.

- SQLite reports `EIO` as a corrupt database. So the migration waits until its files are readable, and counts damage only if a second attempt fails too.
- A segment without a readable table is replaced by an empty file, not by a copy of its readable bytes as designed: nothing can find its records.
- The timeout is no option, as designed. The simulated disk states whether its failure is an outage, and a unit test covers the timer.

Rejected: a read that blocks for 60 s. It would hold the threads of lookups, and `/livez` would fail after 30 s, so a restart could precede every repair.

## Tests

`crates/storage/tests/storage/read_errors.rs` has an outage and a bad sector for the sites, and the simulator has `read_outages_on_all_validators_lose_nothing`. Random fault plans include such outages.
The migration has no test of an outage, because SQLite bypasses the simulated disk.

## Case

Both scripts pass: no slot is missing after the outage, and the chain resumes after the restart with every confirmed transfer.

## Cost

A bad sector that no second copy covers is repaired 60 s later: twice that for both catalogs or manifests, and 60 s for each such WAL file. An outage of more than 60 s on all validators, which spares `identity.json` or begins after the start, can need an operator to rename the originals back.
