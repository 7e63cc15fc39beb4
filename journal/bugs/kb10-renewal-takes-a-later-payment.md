# KB10: a renewal took a separate later payment for itself

A model tester let January's rent expire, paid February's under the same id, and renewed January's. It was `already_finalized`, and never paid.

**Cause.** On the ledger, a renewal equals a separate payment with the same id and content.

**Fix.** `RenewalRecord` stores the id and the new deadline of each renewal before it is sent, in a file for each debtor and previous deadline. Only those deadlines confirm the row. Any other later use is `paid_after_date`, whose reason names its date.
A submission reads the record again when it ends as a duplicate, since a concurrent renewal may have added to it.

**Option that failed.** Naming only the two dates of the command needs no record, but then a second renewal never exits with 0.

**What remains.** A renewal to the very date of a separate payment with equal id and content has that payment's bytes. No evidence can tell them apart.

Tests: `a_later_use_is_found_at_any_age_and_is_not_taken_for_the_row`, and the model test. The tester's script passes.
Cost: 24 bytes for each renewed row, and a writable `state_directory` for renewals. Rows that an earlier release or another machine renewed are `paid_after_date` under their first date.
