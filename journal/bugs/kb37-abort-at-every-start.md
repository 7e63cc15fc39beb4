# KB37: short-lived transfers made a validator abort at every start

A model tester sent valid 4 kB transfers with deadlines 300 ms ahead for 15 s, and restarted the validator. Every start ended in `BufferFull`, for a WAL record of 341 MB.

The API released each transfer's quota at its deadline, while the origin kept and logged it for 64 more slots. Recovery kept all of them, expired or not, and logged them as one record. The append had an `expect`.

- One function logs transfers, in records of at most 1 MiB, for submissions and for renewals. The simulator checks that size in every run.
- Recovery filters as it reads: by the index, by the start of the archive's next slot, and to one copy of each body. Of two copies it keeps the later one, since the earlier may have the signature of a replaced key.
- Restored transfers are logged again only before the first prune. The design kept each record's `retain_through` instead; treating it as 0 needs no change of the interface, and costs one copy for each start that finalizes a slot.
- A failed append is an error of the WAL, like a failed write.

Test: `a_backlog_of_several_records_survives_renewals_and_a_restart`, which fails without the split. The tester's script passes.
A WAL of 865 MiB on which release 0.3.1 aborted three times opened with this fix. The start peaked at 621 MiB, since a record is decoded whole and 0.3.1 had written large ones.
