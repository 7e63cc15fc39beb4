# KB48: `verify` accepted a forged period and forged fields

**Found by** a model tester. A statement of slots 2 to 4 was labelled with the period of a EUR 9,000,000 payment, and `verify` printed that period with `0 transfers`. A forged block in an export's last line, or forged entries in a statement's first, verified too.

**Cause.** `time_range` only selects which slots are listed, and no proof covers it, but it was printed instead of the slots. The parsers ignored unknown fields.

**Fix.** `verify` prints the slots and the proved times, never the stated bounds, and `INCOMPLETE` if the proved times do not reach them.
Each verified line is serialized again and compared with its source (`json_fields.rs`), so an unknown or repeated field is refused at any depth. A receipts line may have only the fields of its version, also in Python.

**Rejected.** Failing for an uncovered time range: `statement --follow --to-time` that SIGINT ends writes such a file.

**Tests.** `saved_files.rs`: `a_statement_reports_only_its_proved_period`, `no_line_or_transfer_may_have_a_field_without_a_proof`. The tester's two scripts pass.

**Cost.** One more serialization of each verified line. With 400,000 transfers, a debug build verified an export in 6.3 s and a statement in 1.3 s; release 0.3.1 took 3.8 s and 0.3 s.

**With the fix disabled.** The first test fails if every time range counts as covered, and the second without the comparison of fields.
