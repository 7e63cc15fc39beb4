# KB215: the documented renewal left some rows unpaid

**Found by** a model tester. A row with its own `expires_at_ms` stayed `expired` without a cause. For a file with two dates, each error advised the other date.

**Cause.** The messages and steps covered neither case.

**Fix.** They say to empty the expiry, and to use one file for each date. Overriding the expiry was rejected: it is a cut-off time that the author chose.

**Test.** `payments.rs` of the testbed tests, and `a_date_option_that_contradicts_a_date_column_is_an_error`.
