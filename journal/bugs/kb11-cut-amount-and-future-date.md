# KB11: a cut amount was paid, and libraries paid a post-dated transfer at once

**Found** in a model's review, and shown on real processes by a model tester. A CSV file that ended in `125` instead of `12500.00` paid 125.00. Python paid a transfer that was dated eight hours ahead.

**Cause.** Nothing marks the end of a CSV file. A signed transfer has only a deadline, and is valid for a whole window before it, so only the sender can hold it back.

**Fix.** A file without a final newline is refused if its last value is an amount without the currency's decimals while all other amounts have them, or a date such as `2027-01-1` (`input/truncation.rs`).
A cut id paid the row under another id, and a cut account paid another account. So a last value is refused too if it starts like a UUID or an IBAN and is none, while those of all other rows are.
A model tester showed that this missed UUIDs without hyphens, in braces or as URNs, and IBANs that were cut to one to three characters, which it now covers. An empty last account still passes, because a complete row may omit it.
`compute_expiry_ms` of the libraries refuses a date in the future.

**Rejected.** Requiring the final newline: editors and spreadsheets save complete files without one.
A later change required it after every amount or member that more digits could follow. It refused the tester's single row, and with it every complete file that ends in a whole amount, in `amount_minor` or in member 1, so it was undone.

**Tests.** `a_cut_in_the_last_amount_is_refused_only_with_evidence`, `a_cut_in_the_last_uuid_or_iban_is_refused_if_the_other_rows_have_whole_ones`, and Python's `test_a_future_date_gives_no_expiry`.

**Limit: no fix is possible.** `A,1,EUR,125` without a final newline is a complete row as an editor saves it, which must pay 125.00. It is also the first 11 bytes of `A,1,EUR,12500.00`, which must not. The command, the chain and the local records are equal too, so any reader answers both alike.
The same holds for every cut that leaves an ordinary file: in `amount_minor`, in free text, or at the end of a line. The tester's script has such a single row, and still shows that half. `a_cut_in_the_amount_of_a_single_row_is_refused` is expected to fail.
`--control-sum` and `--expected-rows` detect the cuts of amounts and rows.

**Cost.** A complete file of that shape needs a final newline or `--control-sum`.

## Protocol version 4

**Fixed** by [rule F3](../file-rules.md), which refuses the ambiguous file and replaces the evidence from other rows. That entry states the one remaining cut, inside a doubled quotation mark.
`a_cut_in_the_amount_of_a_single_row_is_refused` passes, and `every_prefix_of_a_file_is_refused_or_means_a_subset_of_its_payments` checks generated files.

## After release 0.5.0

A model tester paid `Order ` for `Order "A7" of 12 March`, from a file that was cut inside the doubled mark. A quoted account or remittance at the end of a file now needs the final newline, like an unquoted one. Lookups accept it as before.
The property test has no exception any more.

**Cost.** A complete file that ends so must get that newline. Of 197 variants of three files, as people and spreadsheets save them, only that one changed its result.
