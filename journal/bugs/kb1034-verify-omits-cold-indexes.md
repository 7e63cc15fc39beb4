# KB1034: `verify --cold-store` checked no history or statement objects

- **Found by** a model tester, as a lead. The command read only segments.
- **Effect.** The runbook's check of a moved store passed a copy without those objects. No data is lost, but old lookups are `indeterminate` and statements get 503 until the validator has read the blocks again.
- **Fix.** The command reads every history object that the index's manifest and catalogs list, and the statement object of every evicted period. It checks each checksum, and a statement object's chain hash.
- **A missing statement object is reported, and is no error.** A sound validator lacks them while it rebuilds them after a state sync, and nothing records which it has uploaded.
- **Tests.** `verification_finds_each_damaged_or_missing_history_object` and `verification_finds_a_damaged_or_missing_statement_object`.
- **Cost.** By the documented sizes, about a quarter more bytes are read from the store, beside the blocks.
