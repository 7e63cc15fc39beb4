# KB361: ordinary references were refused as misdecoded

**Found by** a model tester: `Order 2×€50`, `3×£20` and `Rohr Ø½`.

**Cause.** Their bytes in windows-1252 are also UTF-8, and the exceptions of [KB238](kb238-misdecoded-references.md) had no currency signs or fractions.

**Fix** (`input/misdecoding.rs`, `misdecoding.py`). An isolated pair is accepted if its UTF-8 reading is no word: `×` before `€`, `£`, `¥` or a fraction, `Ø` before `€` or a fraction, and `Ü`, `Ý`, `Þ` or `ß` before any character, as in `Fuß²`.

**Rejected.** Accepting those signs after every letter: that passes the misdecoded `Tamaziɣt`, `OʼBrien`, `π-1` and `أ-1`.

**Tests.** Both clients read the new cases in `misdecoding_cases.json`, and fail without the fix.

**Cost.** A misdecoded reference passes if its only non-ASCII text is an isolated Syriac, Thaana or N'Ko character, or the Hebrew final pe or tsadi (KB290).

## Protocol version 4

The guess is deleted. [Rule F1](../file-rules.md) refuses every reference that a conversion can change, and the batch marker covers rows without ids.
