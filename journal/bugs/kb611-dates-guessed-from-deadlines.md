# KB611, KB613, KB10, KB509, KB510: dates were guessed from deadlines

Found by model testers. A body has a deadline but no date, and a reference can recur with equal content.

| Bug | Trigger | Wrong answer | Now |
|---|---|---|---|
| KB611 | `--previous-date` also applied to rows of the new date | `already_finalized` | Only to rows of the previous date |
| KB10 | The later of two dates is paid first | Both `finalized` | The earlier row is `indeterminate` |
| KB509 | Yesterday's payment takes effect today, in a plain submission | `Finalized` | `Indeterminate` |
| KB510 | A paid row's `expires_at_ms` is removed or raised | `paid_before_date` | `indeterminate` |
| KB613 | `submit` replaced a long expiry, and `status` derived a date from it | `paid_before_date` | `submit` refuses it, and no row without a date is `paid_before_date` |

**Fix.** `IdUse::classify_payment` has a third answer, for a receipt that fits two payments. The status is then `indeterminate`, and its reason names both readings and the step for each.

That alone would leave every renewal open under its first date. So a renewal's deadline is rounded up until it differs from the first deadline by a multiple of 9,973 ms. A hash of the first date would do as well for the commands,
but `renew_transfers` knows only the previous attempt, and a residue survives any number of renewals. Rounding down would make 0.5.0 report the row as `paid_before_date` under its new date.

| Question | Option | Result |
|---|---|---|
| Renewals of 0.5.0 and before, which have the bytes of a later date's payment | Confirm the one that `--date` and `--previous-date` name | Rejected: renewing yesterday's sweep to today is the likeliest form of KB10 |
| | Also mark first attempts, and confirm whatever has no mark | Rejected: it changes every deadline, and still guesses for all earlier payments |
| | `indeterminate`, and `--unique-ids` for a bank that knows that its ids do not recur | Chosen |
| An earlier deadline in a block after the date | Always open | Rejected: it gives up the right answer for yesterday's late payment |
| | `paid_before_date` only for the deadline of an earlier whole day | Chosen. A stated expiry of that form, such as 15:00 UTC, is signed 1 ms later |
| Plain retries with deadlines from the clock | Always open | Rejected: programs that rely on the documented `Finalized` would never end |
| | `Finalized` for a deadline at most ten minutes later, and the rule of 0.5.0 for a UUIDv4, which does not recur | Chosen. The first version allowed ten minutes in both directions, and the model showed that yesterday's renewal then confirmed today's transfer |

A second model tester found three errors at these edges, each fixed with a test in `dates.rs`. The 1 ms was not allowed for without a date. An expiry at yesterday's deadline took yesterday's payment for one of 0.5.0, and is now open. Two renewals to one time passed for a plain retry, which now needs a delay of at least one step.

**What remains.** Two dates of one reference that differ by a multiple of 9,973 ms are taken for a renewal: one pair in 9,973, and no pair of whole days within 27 years.
A plain submission takes an equal payment whose deadline is ten seconds to ten minutes earlier for its own. A row that 0.5.0 paid with a stated expiry at an earlier day's deadline is still `paid_before_date` once that value is removed.

**Tests.** `dates.rs`, and the model in `chain_model.rs`. The testers' scripts pass.

**Cost.** Rows with permanent ids that an earlier release renewed are `indeterminate` under their first date without `--unique-ids`. So are rows that were first paid under a later `--date` without `--previous-date`.

Expected to fail: `a_payment_that_is_dated_a_renewal_step_later_confirms_no_earlier_row`, `plain_submissions_that_are_dated_a_minute_apart_do_not_share_a_receipt` and
`a_row_that_release_0_5_0_paid_until_an_earlier_deadline_is_not_reported_unpaid`.
