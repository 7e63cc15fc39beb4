# KB10: a renewal took a separate later payment for itself

A model tester let January's rent expire, paid February's under the same id, and renewed January's. It was `already_finalized`, and never paid.

**Cause.** On the ledger, a renewal equals a separate payment with the same id and content.

**Fix.** `RenewalRecord` stores the id and the new deadline of each renewal before it is sent, in a file for each debtor and previous deadline. Only those deadlines confirm the row. Any other later use is `paid_after_date`, whose reason names its date.
A submission reads the record again when it ends as a duplicate, since a concurrent renewal may have added to it.

**Option that failed.** Naming only the two dates of the command needs no record, but then a second renewal never exits with 0.

**Limit: no fix is possible.** A renewal to the very date of a separate payment with equal id and content has that payment's bytes. Compare two histories in which January's row expired. In one, another machine renewed it to 1 February. In the other, it paid February's rent, dated 1 February.
The ledger, this machine's files and the command are identical, but the right answers are "paid" and "unpaid". Answering "unpaid" in both makes the user pay a renewed row again.
The record of sent ids (KB5) does not decide it on one machine either: a run without `--previous-date` may have been February's rent or January's expired row, which such a run pays too.
A signed field with the first date would distinguish them, but it changes the body that every stored receipt and the validators of 0.3.1 hash, and the ledger would still skip one of the two as a repeat.
`a_separate_payment_with_the_date_of_a_renewal_does_not_confirm_it` is expected to fail.

Tests: `a_later_use_is_found_at_any_age_and_is_not_taken_for_the_row`, and the model test. The tester's script passes.
Cost: 24 bytes for each renewed row, and a writable `state_directory` for renewals. Rows that an earlier release or another machine renewed are `paid_after_date` under their first date.
