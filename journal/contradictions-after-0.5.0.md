# Contradictions in the documents of 0.5.0

A model that wrote no code listed twenty places where two documents of release 0.5.0 disagreed. Each was compared with the code.

| No. | Disagreement | Resolution |
|---|---|---|
| 1 | Old snapshots halt, or fork | Product partly fixed by a watermark in the cold store. The promise names the rest (KB31) |
| 2 | No repeat pays twice, yet KB6 and KB405 do | Both remain in part. The README and the changelog refer to the known issues |
| 3 | A new deadline is always safe, yet not in protocol version 3 | Version 3 cannot be changed. The three pages name it |
| 4 | A rollback to 0.4.0 has no exception, yet one follows an override | The manual has the exception |
| 5 | Every change takes a window, yet quotas and terms of settlement take a slot | The manual and G3 say so |
| 6 | Dated ids never wait for a migration, yet post-dated ones do | The wait prevents a double payment (KB405). Both pages name it |
| 7 | A future date is `DT01`, or `PDNG` | Both are right: `DT01` until the date begins in some time zone, 14 hours before UTC, and `PDNG` for the next five hours |
| 8 | Payments stop at the quota, or at 7/8 of it | The metric already counts 7/8 as 100%. The alert and the README say so |
| 9 | Cancellations always work over the quota, yet they end with it | An unbounded number of markers would defeat the quota. The promise names the reserve |
| 10 | The table of roles omits requests that the API allows | The table is complete |
| 11 | Privacy of statements, yet not in slots of version 2 | Those slots cannot be changed. The promise names the version |
| 12 | A revoked key never returns, yet only 4,096 are remembered | Product fixed (KB380) |
| 13 | A crash of all processes needs no operator, yet not in new containers | Without a record in memory, a restart looks like a restored snapshot. The promise says so |
| 14 | Three lists of when to resume | All three name long outages and wrong clocks |
| 15 | A new set always has a margin, yet can lose it | The changelog says "is scheduled". The rest is KB24 |
| 16 | Anchors take a round trip, or 16 s | 16 s only in version 3 |
| 17 | 1 GiB, 5 GiB or 6 GiB | See KB460 and KB695 |
| 18 | 259 or 317 GB a day | 317 with the index's history, in the README and in F3 |
| 19 | `not_paid` by the deadline, or by a cancellation | The promise has both statuses |
| 20 | An answer by `timeout_ms`, or after 10 s | See KB527 |

Rows 3, 9, 11 and 13 put an exception into a promise or a headline that another page already stated. No behavior changed for them.
