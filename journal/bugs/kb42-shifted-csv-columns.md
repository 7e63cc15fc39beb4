# KB42: an unquoted delimiter shifted a row's values

**Found by** two model testers. Under the header `id,creditor_member,currency,amount,remittance`, the row `INV-2,1,EUR,1,250.00,` paid EUR 1.00 with exit status 0. A comma in an account paid to the wrong account.

**Cause.** The reader ignored surplus fields that were empty, so an empty last column absorbed the shift.

**Fix** (`input/csv_file.rs`). All rows need one number of fields: that of the header, with or without its empty trailing names. Layouts in which a shift always breaks a required value keep accepting padding.
A whole amount that is followed by a field such as `250.00` is refused too, because an exporter may also omit the empty last field.

The same kind of misread, from the testers' leads, is refused as well: `"12"34`, a quotation mark that the end of the file closes, a row with tab-padded numbers inside a stray quotation, and the dates `2027111` and `8012027`.

**Rejected.** Accepting a surplus that every row has: a one-row file, or one in which every amount exceeds 999, has it too.

**Tests.** `misreads.rs`: `an_unquoted_delimiter_never_shifts_a_value`, `text_after_a_closing_quotation_mark_is_refused`, `dates_with_missing_digits_are_refused`. The tester's script passes.

**Cost.** If only the rows end with a delimiter and two or more columns follow `currency`, the header needs that delimiter too.

**A row without its empty last field.** `A,1,EUR,12,50` has the header's number of fields, and paid 12.00 with the remittance `50`. It is now refused if both readings are rows: both fields are unquoted, the second fits the currency's decimals or is a group of thousands, and each later column accepts its right neighbor's value.
Lookups skip this rule, so paid files can be checked, and so does a file with `--control-sum`, which decides between the readings. An intended `12` with the remittance `50` has the same bytes, and needs quotes, decimals or that option.
Tests: `an_unquoted_decimal_comma_is_refused_in_a_row_without_its_last_field`, `a_number_after_an_amount_is_accepted_if_the_row_has_one_reading`.

The advice was to write the decimals, which JPY and `amount_minor` lack. It now names an edit for each reading: `the_advice_for_a_split_amount_can_be_followed_without_decimals`.

**A comma in a text.** `Smith, John` in an account shifts such a row too. It is refused if both fields are unquoted, both readings are rows, and no field outside the text columns starts with a space: `an_unquoted_comma_and_space_in_an_account_is_refused_in_a_row_without_its_last_field`.

**Limit: no fix is possible.** Under a header that ends in `creditor_account,remittance`, `A,1,EUR,12.00,Smith,John` is the valid row of the account `Smith` with the remittance `John`, which must be paid. An exporter that neither quotes nor writes an empty last field gives the same bytes for the account `Smith,John`.
Other rows reveal that exporter only if one has another number of fields, which is refused. With other delimiters the rule for a space is not applied: a cell with a leading space has those bytes too.
`an_unquoted_comma_in_an_account_is_refused_in_a_row_without_its_last_field` is expected to fail.

**Regression.** A model tester found that the rule refused `KWD,12.500,1,12345678`, because it took the point for a thousands separator. With three decimals it no longer does: `an_amount_with_three_decimals_is_accepted_before_numeric_fields`.

## Protocol version 4

**A stated limit,** by the argument above, which no ledger rule changes: both readings are valid CSV. `docs/transfer-files.md` states it, and the expected failure is deleted.

## After release 0.5.0

The rule for a space after the delimiter now covers `;` and `|` too: `another_unquoted_delimiter_and_space_is_refused_in_a_row_without_its_last_field`. It refuses none of 197 variants of three files, as people and spreadsheets save them.

Refusing every row that ends in two unquoted texts was rejected again. All three sample files of that measurement have such rows, as does the manual's example, so it would refuse ordinary files.
The rest stays open, and its expected failure is restored.
