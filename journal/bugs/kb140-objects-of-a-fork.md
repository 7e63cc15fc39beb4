# KB140: statement files and segments of a fork were served from the cold store

Found by a model, as a lead of [KB116](kb116-history-of-another-chain.md): with a fork's cold store, the statement repair failed with `WrongBlock`.

## Cause

The checksums of segments and statement files cover the network and the name. A fork with the same genesis, such as a chain that an override abandoned, passes them. Four paths trusted them:

| Path | Effect |
|---|---|
| A statement file at or below `last_cold_slot` | The fork's heads and pages went to clients, and its state to syncing peers. The rebuild of the next file failed for ever |
| A segment that peers restored below `last_cold_slot`, and whose local copy was then lost | The fork's blocks were served |
| An object that a fork's validator replaced after the eviction | The same |
| The adoption of a whole local segment read only its ends | After a crash in a restoration, a fork's records below the restored ones closed the gap |

Clients and peers verify proofs, but a statement or block read without verification was wrong. History tables have random names and a bound summary, and peers' data is verified by chain hashes.

## Options

| Option | Result |
|---|---|
| Derive each object's hash from the next segment at a read, as for version 1 | The first read of an old slot opens every later object, and one lost segment hides all older ones |
| A set of segments whose object must not be read | Misses a replaced object |
| Store each segment's last chain hash, and compare the object's last summary | A truncated object lost all its slots: `damaged_object_is_found_repaired_and_rewritten` failed |
| The same, with that summary's checksum, which the slot table has too (chosen) | No further cold read for a known object |

A statement file's state must end with the archive's chain hash. The last 256 confirmed files are remembered; without that, a page read over a tenth of its segment in `statements_are_equal_from_memory_files_and_the_cold_store`.
The adoption follows every link of a segment that has a local file.

## Tests

In `crates/storage/tests/storage`: `statement_file_of_a_fork_is_not_served_and_is_rebuilt`, `restored_segment_is_not_read_from_an_object_of_a_fork`, `object_that_a_fork_has_replaced_is_not_read`,
`local_records_of_a_fork_are_not_adopted_with_their_segment`, and `empty_disk_does_not_adopt_the_history_of_a_fork`, which now runs every task.

## Cost and limit

52 bytes and one file replacement for each evicted segment, and three more reads at the first use of a statement file. Statements of a period wait while both its last block and the next one are missing.
An object that release 0.3.1 evicted is unchecked until the scrub's table pass reaches it: 6 minutes for each day of the chain.

## The limit stays

An old object's end is known only from the next segment, so a check at its first read opens every later object (the first option above). Refusing it until the scrub arrives would make all cold history unavailable after each upgrade or lost hash file.
The exposure needs an override whose objects were left in the cold store, lasts for one table pass, and affects only reads without verification: clients and peers verify every block.
