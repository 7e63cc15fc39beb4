# Repeating a payment safely

## Problem

With a deduplication window, the ledger forgets an id after three days. Release 0.2.0 hid that, and paid twice with exit status 0 in four ways, each reproduced on processes with a window of 20 s:

- The clients and `--id` took a missing deadline from the clock, so the identical program signed another body on each run.
- The documented remedy for expired rows was a new date for the whole file.
- The check for earlier uses asked one validator about every 250th row, and read `indeterminate` as unused.
- An edited row of a file without ids was caught only by a local record.

A lookup also accepted the true receipt of an id's earlier use, and reported `conflict` for a row that was paid.

## Options

| Question | Option | Result |
|---|---|---|
| A chosen id without a date | Store the first deadline locally | Rejected: it fails on another machine |
| | Refuse to sign | Chosen |
| Evidence that an id is unused | The statuses of `f + 1` validators | Not enough by itself: a bank lists three of 100 validators |
| | A lookup by key alone | Rejected: it covers two windows, and says `indeterminate` both for an unused id and for missing history |
| | The member's statement of the last three windows | Rejected: its cost follows nine days of the member's traffic |
| | Absence certificates for three earlier deadlines | Built first, and too slow for every row (see below). Kept for rows that the statuses do not clear, and in Python |
| | The statuses of `f + 1` or all of several listed validators, and certificates otherwise | Chosen. It holds if one listed validator is honest, which a bank needs anyway. A status covers two windows, so two probes suffice |
| Where those deadlines lie | Back from the clock | Rejected: an id can leave the index between the check and a delayed block |
| | One, two and three windows before the row's deadline | Chosen. The ledger covers the last window by itself, however late the block, and a chain younger than a window needs no probe |
| One row's id was used | Send the other rows | Rejected: a re-dated file can straddle the horizon, so its older rows would be paid again |
| | Send nothing | Chosen |
| A paid row with a date up to a window later | `already_finalized`, and send it as a duplicate to extend the id's retention, as in 0.2.0 | Removed: a daily sweep with one reference was dropped with status 0, and a validator could hold the duplicate until the id was forgotten |
| | `paid_before_date` | Chosen |
| An edited row without a local record | Refuse a partly paid batch | Rejected: an interrupted run could not resume in a new container, and a file of one row passes |
| | Derive the batch's id for each transfer in the debtor's statement since the date | Chosen, although `file-identity.md` rejected its cost. It runs only for files without ids, and only when a row is not in the record |
| A local record of every id | | Rejected: it grows without bound, and each run would read all of it |

The libraries' plain submissions run no check. They take the deadline that the caller gives, and a bank that sends thousands of transfers a second would otherwise make all validators read history for each.

## Cost
