# KB238: a misdecoded reference was paid again

**Found by** a model tester. A paid UTF-8 file with `Müller-1001` got a row in windows-1252. The error advised `--encoding windows-1252`, which paid `MÃ¼ller-1001`. So did a file that a program read as windows-1252 and saved as UTF-8.

**Cause.** A legacy encoding was refused only if the whole file was valid UTF-8, and no rule looked at a value.

**Fix** (`input/misdecoding.rs`, `misdecoding.py`). A value that determines an id is refused if it has U+FFFD, or if its bytes in windows-1252, ISO 8859-1 or the file's `--encoding` are UTF-8. The error names the original, and the UUID of the present text for a row that was paid so. Lookups skip the rule. Decoding and ids are unchanged. The first error now advises `--encoding` only for a file with one encoding.

**Rejected.** Refusing every value whose bytes are UTF-8: so are those of `JOSÉ’S`, `VÝŠE`, `SPÓŁKA` in windows-1250 and `小` in GBK. An isolated letter with a usual suffix is accepted, and under `--encoding` the original must be text of that encoding.

**A second model tester** found ordinary text that was refused, such as `Lukáš–12`, and misdecoded `Ț` and `ə` that passed. Those are corrected. `KESÄ–2027` and `PÅ` before a no-break space stay refused, since they are also the misdecoded `Ė` and `Š`; the error's UUID pays them. Its other misses remain: a single Arabic or Hebrew letter, and UTF-8 text that a wrongly declared `--encoding` cannot represent, such as `Müller` under windows-1251.

**Tests.** `a_misdecoded_value_is_refused_if_it_determines_the_id` and Python's `test_a_misdecoded_reference_is_refused` share their cases. `a_utf_8_row_is_refused_in_a_file_with_another_encoding`.

**Cost.** A row that was paid with misdecoded text needs its UUID for a repeat.

**Remains (KB290).** A conversion whose result is an ordinary reference, such as `Łódź-1` to `Lodz-1`: a new payment `Lodz-1` has the same bytes and must be paid. Also undetected are `?` for a lost character, the accepted pairs above, and a file that was saved as UTF-8 after a wrong decoding other than windows-1252. `a_reference_that_lost_its_diacritics_is_not_a_new_payment` is expected to fail.

## Protocol version 4

The guess is deleted. [Rule F1](../file-rules.md) refuses every reference that a conversion can change, and the batch marker covers rows without ids.
