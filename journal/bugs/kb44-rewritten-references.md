# KB44: a rewritten reference was paid again

**Found by** three model testers. A file was paid, saved by a spreadsheet or a JSON tool, and paid again under new ids: `="12345"`, `1,234,567`, 32 digits with leading zeros, and the JSON numbers `1001.0` and `202701080000012345`.
Python and the commands also derived different ids from `URN:UUID:…`, and from characters whose composition is newer than the interpreter's Unicode tables.

**Cause.** The check knew only plain numbers and English dates, ran only on CSV, and came after the UUID parser. The error advised a prefix, which itself pays a submitted row again.

**Fix.** No derivation changes. A file that is to be paid is refused for text that a spreadsheet converts (`input/spreadsheet.rs`), a JSON number that a float does not keep, and the two forms on which the clients disagree, which Python refuses too.
The rules also cover the text of rows without ids. The error names the UUID of the reference, so following it keeps the id. Lookups skip the new rules, so paid files can still be checked.

**Rejected.** An allow-list of characters: it refuses `INV(2)` and `A+B`, which no tool changes, and `MAR-27` has the shape of `INV-27` anyway.

**Tests.** `misreads.rs`: `a_reference_that_can_change_is_refused_with_its_unchanged_id`, `ordinary_references_stay_valid`, `a_json_number_is_an_id_only_if_a_float_keeps_it`; Python's `test_input.py`. The testers' three scripts pass.

**Cost.** References such as `OUT-27` and `SET-1`, which are months in Portuguese, need their UUID or JSON Lines.

**Currencies in letters.** A number with an ISO code or a locale's symbol, such as `100 kr`, `CHF 100` or `R$5`, is refused too: `a_reference_that_is_an_amount_with_a_currency_in_letters_is_refused`.

That refused the ordinary references `48213aed` and `FR 1234`. Hexadecimal text is accepted again, and the franc needs its point. No id changes.

**Limit.** The list follows spreadsheets' known conversions, was not run against Excel, and has the months of seven languages. No list is complete while ordinary files work: a spreadsheet's currency symbol is a setting of its machine, so any prefix can be one.
`R100` is an amount in South Africa and an invoice number elsewhere, and the file does not name its locale. `a_reference_that_is_an_amount_in_only_one_locale_is_refused` is expected to fail.
A second payment needs both forms to pass, so the forms in which a spreadsheet saves such an amount, such as `R 100.00`, `R100,00` and `R1 000`, are refused. A cell that is saved without its format, as `100`, is not.
After `R100` was paid, a row `100` with equal content is either that cell, which must not be paid, or invoice 100, which must. The file, the command, the chain and the local records are equal in both cases.
So only refusing one of the two forms excludes the second payment, and both are ordinary references.

## Protocol version 4

**A stated limit,** by the argument above: the ledger sees two ids. In a file with `--batch-id`, the marker now refuses any such conversion. `docs/transfer-files.md` states it, and the expected failure is deleted.

## After release 0.5.0

The argument above overlooked that the chain differs: in one case `R100` is paid with the row's content.

**Fix** (`aliases.rs`). `submit` looks up 32 evenly spaced rows whose reference is a number, under `R`, `r`, `RM`, `Rs`, `Rp`, `kr`, `Kr` and their currency's code. It refuses the file if an unpaid one is paid so, with equal content. The UUID of `100` states that it is another payment.
Tests: `a_paid_reference_is_not_paid_again_without_its_currency_or_with_a_comment_marker`, `a_large_converted_file_is_refused_and_a_paid_one_is_repeated`.

**Rejected.** Refusing `R100` or `100` while parsing, since both are ordinary. Looking up every row, which takes nine keys each. Reading the statement for equal content: wages and rents recur.

**Cost.** One lookup of at most 288 keys before a file with numbers as references is sent. No file is refused for its form.

**Remains.** Another symbol, a few converted rows among many numbers, a payment that the asked validator lacks or hides, and a transliteration. `a_paid_reference_is_not_paid_again_after_a_transliteration` is expected to fail.
