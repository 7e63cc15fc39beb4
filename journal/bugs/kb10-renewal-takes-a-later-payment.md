# KB10: a renewal took a separate later payment for itself

A model tester let January's rent expire, paid February's under the same id, and renewed January's. It was `already_finalized`, and never paid.

**Cause.** On the ledger, a renewal equals a separate payment with the same id and content.

**Fix.** `RenewalRecord` stores the id and the new deadline of each renewal before it is sent, in a file for each debtor and previous deadline. Only those deadlines confirm the row. Any other later use is `paid_after_date`, whose reason names its date.
A submission reads the record again when it ends as a duplicate, since a concurrent renewal may have added to it.

**Option that failed.** Naming only the two dates of the command needs no record, but then a second renewal never exits with 0.

**Attempt that failed.** A renewal to the very date of a separate payment with equal id and content has that payment's bytes. One version did not renew a row if the date record (KB5) had the new deadline and the renewal record did not, and reported it under its previous date.
A model tester showed that a file which is first run without `--previous-date`, or with another one, leaves the same records. After an interruption its unsent rows were never sent, and its paid ones exited with 1. The change was reverted.

**When the renewal came first,** its record shows that. Without `--previous-date`, `submit` now neither sends nor confirms a row whose deadline is that of a recorded renewal. It may be either payment, so it is `indeterminate`, and the reason names the step for each.
A command with `--previous-date` is never affected, so an interrupted renewal is still sent. Tests: `a_recorded_renewal_does_not_confirm_a_separate_payment_with_its_date`, and the model test.
Cost: a repeat of a renewal must keep that option, and a submission without it reads the whole renewal record.

**Limit: no fix is possible.** A repeated command must confirm its paid rows on any machine, or a job without state could never finish after exit status 3. Let January's row be expired:

| Command | History in which it must confirm | History in which it must not |
|---|---|---|
| Renew it to 1 February | This machine sent it with that date and without `--previous-date` | This machine paid February's rent |
| The same | Another machine ran this command | Another machine paid February's rent |
| Look up the row dated 1 February, or submit it on a machine without the record | It is January's row under its new date, as the reason of `paid_after_date` advises | It is February's rent, after January's was renewed to that date |

In each line the chain, this machine's files and the command are identical, so any client answers both alike.
A signed field with the first date would distinguish them, but it changes the body that every stored receipt and the validators of 0.3.1 hash, and the ledger would still skip one of the two as a repeat.
`a_separate_payment_with_the_date_of_a_renewal_does_not_confirm_it` is expected to fail.

Tests: `a_later_use_is_found_at_any_age_and_is_not_taken_for_the_row`, and the model test. The tester's script passes.
Cost: 24 bytes for each renewed row, and a writable `state_directory` for renewals. Rows that an earlier release or another machine renewed are `paid_after_date` under their first date.

## Protocol version 4

**Removed with its premise.** An id is one payment, and `--reuse-ids` and the renewal record are gone, so a "separate payment with the same id" cannot be made.
A receipt from before a row's first date gives `paid_before_date`. One from after it is that row's renewal, so a bank that never paid January's `RENT`, and paid February's under the same reference, sees January's as paid: a recurring reference must include its period.
Test: `an_id_with_a_later_date_is_the_same_payment_and_an_earlier_receipt_confirms_no_later_row`.

A late payment under an earlier date first confirmed the next date's row too, because rule I3 compared only timestamps. The earlier deadline in its receipt now gives `paid_before_date`:
`a_file_that_was_paid_after_the_next_date_does_not_confirm_the_next_file`.

**Limit.** If two dates of one reference are pending together and the later one wins, both commands confirm it, because a later attempt is a renewal. Nothing is paid twice. The tester's script for two dates in a halt shows it.

## After 0.5.0

Fixed: a renewal's deadline now shows its first date, and any other later use gives an open status. See [kb611-dates-guessed-from-deadlines.md](kb611-dates-guessed-from-deadlines.md).
