# KB11: a cut amount was paid, and libraries paid a post-dated transfer at once

**Found** in a model's review, and shown on real processes by a model tester. A CSV file that ended in `125` instead of `12500.00` paid 125.00. Python paid a transfer that was dated eight hours ahead.

**Cause.** Nothing marks the end of a CSV file. A signed transfer has only a deadline, and is valid for a whole window before it, so only the sender can hold it back.

**Fix.** A file to be paid that lacks a final newline is refused if more digits could follow its last value: an amount without all of its currency's decimals, `amount_minor`, a member whose id starts another's, or a date such as `2027-01-1` (`input/truncation.rs`).
The first rule refused an amount only if all other rows had their decimals, and so paid the tester's single row.
`compute_expiry_ms` of the libraries refuses a date in the future.

**Rejected.** Requiring the final newline after any value: editors save complete files without one.

**Tests.** `a_last_amount_that_more_digits_could_follow_needs_a_newline`, `a_cut_in_the_amount_of_a_single_row_is_refused`, `a_cut_in_a_last_member_is_refused_if_it_names_another`, and Python's `test_a_future_date_gives_no_expiry`.

**Remains.** A file that is cut at the end of a line equals a complete shorter one byte for byte, so no rule can refuse it; `a_cut_at_the_end_of_a_line_is_refused` is expected to fail. Its rows are right, and the complete file later pays the others.
`--control-sum` and `--expected-rows` detect that. A cut in a last text or id column also equals a file from an editor.

**Cost.** A complete file that ends in such a value needs a final newline, or for an amount `--control-sum`.
