# KB290: a reference that is converted to ordinary text is paid again (open)

- **Found** while fixing [KB238](kb238-misdecoded-references.md), which lists the undetected conversions.
- **Cause.** The id is a hash of the reference. `Lodz-1` as a converted `Łódź-1` and as a new payment have the same bytes, so no check of the file separates them.
- **Test.** `a_reference_that_lost_its_diacritics_is_not_a_new_payment` is expected to fail.
