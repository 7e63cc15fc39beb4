# KB40: a row that was never paid was `already_finalized`

A model tester paid yesterday's daily sweep after midnight, and then submitted today's. It exited with 0, and the statement had one payment. Two dates that were pending in one halt were both `finalized` too.

**Cause.** The ledger ignores deadlines when it compares a repeat, so a validator answers with the receipt of the other date. Each caller then guessed from the block's timestamp whether that was another payment.
The same guess was in `status`, `reconcile --compare`, and both libraries, whose submissions and lookups returned such a receipt as finalized.

**Fix.** A payment has *named* deadlines: its own, its date's, the previous date's, and those of recorded renewals. A body without an expiry is named too, since release 0.1 and UUIDv7 ids have no other.
`decide_status` (`crates/client/src/verdict.rs`, Python's `payment.py`) is the only code that compares them, and `crates/client/tests/verdict_cases.json` specifies it. Python runs the cases whose inputs its library has.
A submission that another deadline's receipt excludes is a `Duplicate`. A `repeat_receipt` proves that only if it lies within that use's first retention, since the replay of a paid body has one too; otherwise the result is indeterminate.
A receipts file no longer gets the receipt of another payment.

**Options that failed.** Excusing a row that states `expires_at_ms` brings the bug back for files with that column. Comparing only earlier deadlines leaves KB10.

**Tests.** `a_file_that_was_paid_after_the_next_date_does_not_confirm_the_next_file`, `one_payment_confirms_only_one_of_two_dates_that_are_pending_together`, `a_paid_transfer_with_a_later_expiry_is_a_duplicate`,
and Python's `test_the_receipt_of_another_deadline_does_not_finalize_a_transfer`. Both of the tester's scripts pass.

The model test (`crates/banking/tests/banking/model.rs`) runs 24 seeds of 30 steps with one shared id: dates, renewals, repeats, edits, halts, and two of three listed validators that are down, lag or lie.
It compares every exit status of 0 or 1 with the final chain. Its windows pass in real time on mock validators, so a seed fixes the operations but not their timing.

**Cost.** A paid row whose `expires_at_ms` is changed now exits with 1, or with 3 while no proof excludes its new deadline (KB118). Callers of the libraries have one more result to handle. No request was added.

**Regression.** `reconcile --compare --incoming --date` applied the member's date to rows that other debtors had signed, and listed each as missing and extra. Only a column dates those now: `the_date_option_of_a_comparison_does_not_apply_to_incoming_rows`.
