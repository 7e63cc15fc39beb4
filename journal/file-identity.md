# The identity of a row

Protocol version 4 replaced the records and searches below: see `identity-rules.md`, `batch-markers.md` and `file-rules.md`.

## Problem

Ids derived from a row dropped payments with exit status 0: February's rent had the id of January's, and the reference `777` that of `000777`. Editing a row without an id paid it twice.
No derivation could change, because a file that was paid before would then be paid again. With a deduplication window, the ledger also forgets ids.

## Options

| Question | Option | Result |
|---|---|---|
| Rows without an id | Hash the date into the id | Rejected: it changes the ids of old files, and two files of one day still collide |
| | Number the rows of a batch | Rejected: reordering a file while rows are pending pays one twice |
| | Require `--batch-id` | Chosen. The empty one reproduces the old ids, for lookups only |
| An edited row of a batch | Refuse a file that is partly paid | Rejected: it cannot tell an edit from an interrupted run |
| | Search the member's statement for ids of the batch | Rejected: its cost follows the member's traffic since the date |
| | Record the batch's ids locally | Chosen. It does not protect machines that share no state directory |
| Leading zeros | Encode their count in the expiry's low digits | Rejected: impossible for a row with its own expiry, and for old files |
| | Refuse them unless the user says that they do not matter | Chosen. It needs no state, and Python does the same |
| The deadline | The date plus the window | Rejected: a block that is stamped just before the date would skip the row as early |
| | The date plus 7/8 of the window, like a UUIDv7 | Chosen |
| A paid row with a later date | Always `already_finalized` | Rejected: a monthly file with the ids 1, 2 and 3 would be dropped with status 0 |
| | `already_finalized` within one window, `paid_before_date` and status 1 beyond | Chosen. Within the window the row is sent as a duplicate, so that the ledger remembers the id through the new deadline |

Receipts files are appended to, not replaced by a merged copy, so an interrupted run keeps the receipts that it already had.
