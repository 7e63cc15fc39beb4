# KB9: a later date proved a paid row unpaid

**Found** in a model's review, and shown on real processes by a model tester. Given a later `--date` and a statement that starts after the payment, `verify --unpaid` printed `not_paid`.

**Cause.** The statement had to cover only the validity of the claimed date.

**First fix.** The statement had to start at the row's horizon, and cover a UUIDv7's own time. A claimant who moved the date by more than three windows still got `not_paid`.

**Fix.** Nothing in an id binds it to a date, so `not_paid` and exit status 0 need a statement from the start of the chain. One that only reaches the horizon gives `not_paid_in_period`, with the period, and exit status 1.

**Tests.** `a_later_date_and_statement_do_not_prove_a_paid_row_unpaid`, `a_date_beyond_the_horizon_does_not_prove_a_paid_row_unpaid`.

**Cost.** An unconditional proof grows with the member's history, and a network that began with protocol version 1 has none. An auditor who knows when the debt arose can accept `not_paid_in_period` from twelve days of the statement.

**An earlier date.** A model tester then got `not_paid` for a paid row with an earlier date and a statement that ends before the payment. Nothing bounds a row's date from above either, so `not_paid` now needs the chain through a block that is stamped after the command began.
With `--config`, `verify` reads the rest of the member's statement from validators, and reports a later payment as `paid`. Offline, the best status is `not_paid_in_period`.
Requiring only that the file ends near the verifier's clock was rejected: a payment within that tolerance is missed, and an export takes 16 s to anchor and longer to deliver.
Test: `an_earlier_date_and_statement_do_not_prove_a_paid_row_unpaid`. Cost: exit status 0 needs a network, and a certificate that reads the member's statement.
