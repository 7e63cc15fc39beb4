# KB290: a reference that is converted to ordinary text is paid again

- **Found** while fixing [KB238](kb238-misdecoded-references.md), which lists the undetected conversions.
- **Cause.** The id is a hash of the reference. `Lodz-1` as a converted `Łódź-1` and as a new payment have the same bytes, so no check of the file separates them.
- **Test.** `a_reference_that_lost_its_diacritics_is_not_a_new_payment` is expected to fail.

## Protocol version 4

**Fixed** by [rule F1](../file-rules.md): `Łódź-1` and `?ód?-1` are refused, so no accepted reference changes in a conversion. `a_reference_outside_printable_ascii_is_refused_with_its_id` replaces the expected failure.
A reference that an earlier release paid, and that is then transliterated, is one payment under two ids (KB44).
