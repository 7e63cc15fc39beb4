# Repeating a payment safely

Protocol version 4 replaced the records and searches below: see `identity-rules.md`, `batch-markers.md` and `file-rules.md`.

The files of KB3, KB10 and KB40 in `bugs/` replace two of the choices below: which statuses clear an id, and how a use under another date is recognized.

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

Seconds for `transfer submit` of new ids, against four validators of 0.2.0 with a window of 60 s. The machine was shared, at a load average of 35 to 100, so the figures are noisy. Old and new alternated.

| Chain | Client | 1 row | 1,000 rows | 200,000 rows |
|---|---|---|---|---|
| Younger than a window | 0.2.0 | 0.38, 0.48, 0.26 | 0.51, 0.53, 0.25 | 5.3, 6.0, 5.2 |
| | New, which needs no probe | 0.47, 0.50, 0.25 | 0.53, 0.27, 0.24 | 7.2, 9.3, 11.5 |
| Older | 0.2.0 | 0.09, 0.17, 0.27 | 0.28, 0.26, 0.27 | 5.2, 3.9, 4.1 |
| | Certificates for every row | 0.26, 0.71, 0.25 | 0.74, 0.50, 0.24 | 238, 45, 9.5 |
| Older, second network | 0.2.0 | 0.22, 0.34, 0.10 | 0.27, 0.28, 0.29 | 5.3, 6.5, 5.7 |
| | Statuses first (development build) | 0.23, 0.24, 0.27 | 0.75, 0.50, 0.47 | 242, 9.2, 8.1 |

Only the first run of each older network had over a million ids in the searched history; it was so slow that they had aged out before the last. In both first runs the check outlasted the deadline of 52 s,
so their times include the proofs of expiry for the rows, and they do not compare the two designs. I had expected the statuses to remove that case. They cut the history lookups of one row from 15 to 4 at
four validators, and from 303 to 6 at 100 with three listed (both calculated). One request for 1,000 probes took 34 to 48 ms with statuses, and 0.13 to 14 s with certificates while the attesters were busy.

What remains appears to be the validator's history: by its code, a probe reads one page of every table in three windows, with no filter, on one thread for each connection. After 1.6 million ids in four windows of 30 s, `transfer status` took
0.18 s for one new row and 0.9 s for 1,000, and had not finished 200,000 after 60 s, with no failed request. Filters for history tables, or one query over a range of windows, would reduce that. A cold store was not measured.
`history-search.md` continues this.

## Two renewals at once

The checker's test runs one renewal twice at the same time. Once, on a loaded machine, one command paid the rows and the other exited with 3: its probes got no proof, so it sent nothing.
A validator answers a probe of a pending id with `pending`, which is the probable cause; four runs with eight staggered commands did not reproduce it.
The test was first relaxed to accept that status, which a second model found weaker. It is restored, and the Rust client repeats a probe without a proof for eight slots. A test with mock validators covers both ends of that wait.
The Python client does the same, with a test on a virtual clock.
