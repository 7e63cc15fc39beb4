# KB118: a paid or pending row with a reused id was `paid_before_date`

**Found** by a model tester. An id was sent again with `--reuse-ids`. If the listed validators lagged, or the one that held the row was stopped, `status` exited with 1 and advised a new id, which pays twice. A blocked file's `not_sent` rows exited with 1 too, although they could be pending.

**Cause.** The verdict took unproved `unknown` statuses for a proof that a body never takes effect. It did so because no other evidence seemed to exist: validators attest no absence for two windows after a use, and the use's receipt excludes only the first.

**Fix.** In both clients only a proof closes a body. Otherwise the row is `indeterminate`, and its reason names the other date. `not_sent` always exits with 3. The two kinds of unproved `unknown`, and the date record's exception to them, are deleted.

For the second window, the commands and the Rust library read the debtor's statement from the slot of the use (`statement_absences.rs`). It lists every later use, so it proves the absence once the chain has passed the deadline. That also lets `--reuse-ids --previous-date` renew such a row, which was `not_sent` for ever.
The advice for a separate payment whose deadline has passed is now that renewal, which finds another machine's, instead of a new id. Python followed in KB162.

| Rejected | Why |
|---|---|
| Only requiring a certificate or a receipt | The first attempt. A row whose deadline is in the second window stayed `indeterminate` for ever, as the model test's last assertion shows |
| A probe whose window starts after the use's retention | It needs up to another window, and gets no certificate if a skipped repeat has extended the retention |
| Attesting absences sooner | The same extension, and validators of 0.3.1 do not |
| A larger date record | Another machine lacks it |
| Trusting `unknown` after the deadline | A validator that lags still answers it |

**Tests.** In `repeats.rs`: `a_paid_row_with_a_reused_id_is_open_while_the_listed_validators_lag`, `a_row_with_a_forgotten_use_is_open_until_its_deadline`, `an_expired_row_with_a_forgotten_use_is_proved_unpaid_and_can_be_renewed`; the cases "without a proof of absence" in `verdict_cases.json`.
The model test had missed it because every lookup shared one `state_directory` and listed a current validator. It now also looks up a reused id from another machine, in a halt or with lagging validators, and requires a definite answer after all deadlines.

**Changed tests.** Those that expected exit status 1 for an open deadline beyond the retention of a use expected an unproved answer. `the_receipt_of_an_earlier_use_decides_no_lookup` even paid the body that it had called `OtherUse`. They expect `indeterminate`, and still that nothing is sent.

**Cost.** A paid file with a new date is still stopped, but exits with 3 instead of 1 until the new deadline, if that is over a window after the payment. A lookup that needs the statement reads up to three windows of it, once for each debtor.
