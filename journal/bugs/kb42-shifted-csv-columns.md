# KB42: an unquoted delimiter shifted a row's values

**Found by** two model testers. Under the header `id,creditor_member,currency,amount,remittance`, the row `INV-2,1,EUR,1,250.00,` paid EUR 1.00 with exit status 0. A comma in an account paid to the wrong account.

**Cause.** The reader ignored surplus fields that were empty, so an empty last column absorbed the shift.

**Fix** (`input/csv_file.rs`). All rows need one number of fields: that of the header, with or without its empty trailing names. Layouts in which a shift always breaks a required value keep accepting padding.
A whole amount that is followed by a field such as `250.00` is refused too, because an exporter may also omit the empty last field.

The same kind of misread, from the testers' leads, is refused as well: `"12"34`, a quotation mark that the end of the file closes, a row with tab-padded numbers inside a stray quotation, and the dates `2027111` and `8012027`.

**Rejected.** Accepting a surplus that every row has: a one-row file, or one in which every amount exceeds 999, has it too.

**Tests.** `misreads.rs`: `an_unquoted_delimiter_never_shifts_a_value`, `text_after_a_closing_quotation_mark_is_refused`, `dates_with_missing_digits_are_refused`. The tester's script passes.

**Cost.** If only the rows end with a delimiter and two or more columns follow `currency`, the header needs that delimiter too.

**Remains.** A row that both omits its empty last field and has an unquoted `12,50` is a valid row with other values. Only `--control-sum` shows it.
