# Searching the history for a whole file

## Problem

The check for earlier uses (`repeated-payments.md`) asks two or three validators two queries for each row. On a chain with 1.6 million old ids, 200,000 rows had not passed it after 75 s.

Each asked validator read 150 MB a second, in 36,000 direct reads of 4 KiB, from a history of 72 MB. It used 0.37 cores, three quarters of that in the kernel, at 10 µs a read.
So it read its whole history twice a second: each query read one page of each table, one table after another, and shared nothing. The attester calls the same function, so its low CPU use is probably the same wait; I did not profile it.

## Roofline at 1.3 billion ids a day

A row's queries cover four windows: 15.6 billion ids and 700 GB. I counted reads on a simulated disk, with the ids, the memory and the table sizes divided by 4,000, over 5.5 windows and for 200 unused ids.

| For each asked validator | A row | 200,000 rows |
|---|---|---|
| Reads, each query alone (20.4 + 30.3) | 50.7 | 10.1 million |
| Reads, both queries together | 30.3 | 6.1 million |
| Bytes | 124 kB | 25 GB |
| CPU at 10 µs a read | 0.3 ms | 61 s |
| SSD with 50,000 reads a second | 0.6 ms | 121 s |
| Cold store, 30 ms a request, 128 at once | 7 ms | 24 minutes |

The first two rows are counted, and the others calculated. No cold store was timed. Before the change, one row needed about 30 tables and 60 catalogs in sequence, or 2.7 s in a cold store, where its lookup has 1.5 s.

## Options

| Option | Numbers | Result |
|---|---|---|
| Read a member's adjacent keys together | Positions are secret hashes, so none are adjacent | Impossible in this format |
| Read each page once for each request | Counted above: 50.7 to 30.3 reads a row. The 333 ids of a request seldom share one of a table's 2,000 pages | Kept, but 8 GB of reads would remain for a history of 72 MB (calculated) |
| Read the tables and catalogs of a request together | One row in a cold store: 90 round trips become about 5 (calculated) | Kept |
| Build a filter by scanning a table on demand | It would serve old tables too, but a scan of 1 GB at 8 MB/s from a cold store outlasts the request | Rejected |
| Store a filter in each sparse table, and cache it by the page | 1.25 bytes an id. A miss costs one read, as before, so no threshold is needed. The format already allows it | Kept. It gives most of the gain below |
| Filters at the full size | 19.5 GB, so nearly every page misses | Rejected: tables with `T / 3` entries or more have none |
| A budget of its own for that cache | The live filters need their whole budget only when the history's cannot fit | Rejected: the cache takes what they leave. A merge holds up to 13 MiB more |
| Skip tables by the time of a UUIDv7 | Adopted tables lack the record of future ids, so it could give a false absence. Ids from references have no time | Rejected |

## Measurements

Seconds for `transfer submit` of new ids to four validators, in alternating runs on 32 shared cores. The aged networks had a window of 60 s, a load of 7,000 transfers a second, and 1.2 to 2.3 million ids in history.
"Before" is the new client with validators of 0.2.0, whose history search is the old one. The load average was 111 to 213 for the young chains and 50 to 103 for the aged ones, so only large differences count.

| Chain | Release | 1 row | 1,000 rows | 200,000 rows |
|---|---|---|---|---|
| Young | 0.2.0 | 0.49, 0.69, 0.22 | 0.74, 1.03, 0.48 | 22.8, 14.0, 14.7 |
| | New | 0.59, 0.50, 0.34 | 0.81, 0.76, 0.70 | 32.3, 8.5, 14.0 |
| Aged | 0.2.0 | 0.36, 0.65, 0.16 | 0.40, 0.56, 0.19 | 5.8, 6.2, 5.1 |
| | Before | 0.20, 0.76, 0.23 | 1.45, 1.06, 0.75 | Stopped after 45 s, three times |
| | New | 0.32, 0.56, 0.12 | 0.81, 0.33, 0.36 | 10.4, 9.3, 8.4 |

The four validators together read 119 to 150 MB for 1,000 rows before, and 5 to 10 MB after. For 200,000 rows they read 8 GB or more before they were stopped, and 293 to 400 MB after. All include their merges.
`transfer status` of 200,000 new rows, which is the check alone, took 4.4 and 5.7 s, against 1.3 s for the plain lookup of 0.2.0. Its profile is flat, and the history search is its largest function with 7%.
The three changes were not timed separately.

## Open requests

In a cold store a request of 333 rows takes 2.3 to 4 s. A validator runs one search of a connection at a time, and allows each 4.8 s with its wait. The client kept four open, so the second timed out, and a larger file got `indeterminate`.

| Option | Result |
|---|---|
| One open request, always | 200,000 rows would wait for 600 round trips, 42 s at 70 ms, also on a fast history |
| Start the validator's timeout after the wait | The client's own timeout of 8.7 s would end the third request |
| One open request, and four after a search that took at most 0.8 s (chosen) | A file of more than 333 rows takes one more round trip |

A test on a virtual clock has searches of up to 4 s behind one permit. No cold store was timed.

## What remains

At the full size the reads are at the roofline of this layout, so 200,000 rows take 24 to 40 minutes in a cold store. A validator runs two searches at a time, so a third can time out.
Lookups of rows past their deadline, and Python's probes, still use four requests of 1,000 keys. These would reduce the reads, and none is built:

- Keep the last four windows of history on the local disk: 700 GB more.
- Merge a shard's history into one table for each window: 5 reads a row, for 45 more written bytes an id.
- Order the history by member, so that a bank with 200,000 rows a day reads 100 MB in sequence. It needs a new format, and does not help the largest banks.
