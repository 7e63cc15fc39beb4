# KB210: a quoted value after a space kept its marks

**Found by** a model tester. `1, "INV-9", 5.00, EUR, "FR76-9"` paid an account with quotation marks. LibreOffice saved the row without them, and it was paid again.

**Cause.** The CSV reader takes a quotation mark after a space as text, and the space was trimmed afterwards.

**Fix.** `input/padded_quotes.rs` unquotes such a value. One that determines the id is refused, with the way to keep the id, and a lookup reads it as before. One that a delimiter splits is refused with the advice to remove the space. Unquoting ids too was rejected: it pays a submitted row again.

**Test.** `a_quoted_value_after_padding_is_unquoted_unless_it_determines_the_id`.

**Cost.** A row that an earlier release paid with marks in a text now differs from its payment, and is a `conflict` that names the field.
