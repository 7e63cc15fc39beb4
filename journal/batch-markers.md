# Files without ids under protocol version 4

## Problem

A row without an id gets one from its content, so the ledger takes an edited row for a new payment. Release 0.4.0 kept a local record and searched the statement,
which missed another machine's pending file and anything older than three windows (KB6). Rule F2 gives the name a marker with the row count and a digest.

## Decisions

| Question | Option | Result |
|---|---|---|
| The digest | Of the sorted ids | Rejected: an id ignores leading zeros, so a file whose accounts a spreadsheet shortened would pay its unpaid rows to those accounts |
| | Of the sorted undated fingerprints | Chosen. A test pins it |
| Whether a longer file contains the earlier rows | Try all subsets | Impossible: a digest does not reveal its subset |
| | Put every id into markers | Rejected: 1,600 markers for 200,000 rows, each against the quota |
| | Try the first `n` rows, then the rows whose ids are used | Chosen. It covers an appended file, a cut file, and any order after a complete run. A reordered extension of a partly paid file is refused, and the error says to append |
| Several debtors | One digest for each debtor's rows | Rejected: a row that moves to another debtor would pass |
| | Each debtor marks the whole file | Chosen. The lowest goes first, so that a race has one winner |
| `cancel` | Needs no marker | Rejected: an edited file would be `cancelled` while its original is paid |
| A file with only the unpaid rows | Accept it, as 0.4.0 did | Impossible: it looks like an edit. Renewing one of several dates needed it, so `--previous-date` now leaves the rows of other dates unchanged |

The markers of a name form a chain by inclusion, so a file is compared only with the last one. A lookup's `None` has no proof, but the ledger decides the submission that follows it.

## Names from before the switch

They have no marker. Any row that was paid before the switch reveals the name at any age, at one lookup for each row.
A file in which every paid row is edited, such as a corrected file of one row, has no such row. The design accepted that, but 0.4.0 refused it, so the statement is still read, from three windows
before the file's first date until the switch. That range is empty for files that are dated three windows after the switch.

**Limit.** A name that was paid before the switch, over three windows before the file's first date, is not recognized if every paid row is edited. Only the whole statement shows it, and reading that for
each new name would make every batch depend on the chain's age. Release 0.4.0 had this limit without its local record. A file that keeps its date is always recognized, by the proved statement; the lookups for older dates rest on the validators' `unknown`.

## Cost

Seconds for `transfer submit` of 200,000 rows with references, and for its repeat, in three alternating runs. Release builds of 0.4.0 on protocol version 3 and of this change on version 4;
four validators and the command share three cores of a machine with a load average of 38 to 61, so differences of about 2 s are noise. The old chain has a window of 60 s.

| Chain | Build | First run | Repeat |
|---|---|---|---|
| Within its first window | 0.4.0 | 10.1, 8.2, 10.2 | 5.5, 5.8, 8.0 |
| | New | 7.1, 7.2, 7.5 | 8.8, 6.5, 7.2 |
| Five to six windows old | 0.4.0 | 8.5, 7.3, 9.4 | 6.0, 6.2, 5.7 |
| | New | 6.1, 6.1, 5.1 | 6.2, 7.8, 4.5 |

We expected 0.4.0 to slow down with age. It did not here: its search of a few local, nearly empty windows is cheap, and its cost came from cold stores, which this does not measure.
`the_requests_of_a_file_do_not_depend_on_the_age_of_the_chain` counts the requests at 10 and 5,100 windows: one submission and at most one lookup for a new row, and two lookups for a paid one.

## Names that version 4 paid without a marker

A model tester paid a batch after the switch with release 0.4.0, and another through its `--dry-run` output. An edit of either was then paid again, since only uses before the switch counted as evidence.
Now any used row of the debtor does, also on a genesis of version 4, at one more lookup for each row of a new name. A run that raced with the marker's owner looks for the marker again before it refuses.
A file with every row edited is found in the statement only while its horizon precedes the switch, when machines with release 0.4.0 are likeliest. The same holds for an edit of rows that extended a marked file without a marker, which a second tester found. Reading it afterwards would cost every later batch three windows of the statement.

The tester also had a file of release 0.1, which needed no name, paid again under one: release 0.4.0's check had been deleted with the searches. It is back as one lookup for each row, and only for a file whose horizon precedes the switch.
