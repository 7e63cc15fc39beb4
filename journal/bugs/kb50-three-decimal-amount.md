# KB50: JOD `1.250` was read with the wrong separator

**Found by** a model tester. A file with `1.250.000` and `1.250` paid 1,250,000 and 1.25.

**Cause.** Only amounts with a fraction counted as evidence of the decimal separator, so a comma-separated file fell back to the point.

**Fix.** Any amount that is valid with only one decimal separator is evidence. `1.250` is then ambiguous in that file, and needs `--decimal-separator`.

**Test.** `a_thousands_separator_is_not_taken_for_the_decimal_one`. The tester's script passes. There is no other cost.
