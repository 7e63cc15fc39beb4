# KB212: `--date` applied to received rows with an empty date

**Found by** a model tester. `reconcile --compare --incoming --date` reported a received payment as both `missing` and `extra`.

**Cause.** The reader gave every row the date, and the comparison undid that only for files without a date or expiry column.

**Fix.** The reader no longer gives `--date` to a received row, and the special case in the comparison is gone.

**Test.** `the_date_option_of_a_comparison_does_not_apply_to_incoming_rows`.
