# KB11: a cut amount was paid, and libraries paid a post-dated transfer at once

**Found** in a model's review, and shown on real processes by a model tester. A CSV file that ended in `125` instead of `12500.00` paid 125.00. Python paid a transfer that was dated eight hours ahead.

**Cause.** Nothing marks the end of a CSV file. A signed transfer has only a deadline, and is valid for a whole window before it, so only the sender can hold it back.

**Fix.** A file without a final newline is refused if its last value is an amount without the currency's decimals while all other amounts have them, or a date such as `2027-01-1` (`input/truncation.rs`).
`compute_expiry_ms` of the libraries refuses a date in the future.

**Rejected.** Requiring the final newline: editors and spreadsheets save complete files without one.
A later change required it after every amount or member that more digits could follow. It refused the tester's single row, and with it every complete file that ends in a whole amount, in `amount_minor` or in member 1, so it was undone.

**Tests.** `a_cut_in_the_last_amount_is_refused_only_with_evidence`, and Python's `test_a_future_date_gives_no_expiry`.

**Remains.** A cut file that equals an ordinary one byte for byte cannot be detected: a single row that ends in `125`, a cut in `amount_minor` or in text, or a cut at the end of a line. The tester's script has such a single row, and still shows that half.
`--control-sum` and `--expected-rows` detect the cuts of amounts and rows.

**Cost.** A complete file of that shape needs a final newline or `--control-sum`.
