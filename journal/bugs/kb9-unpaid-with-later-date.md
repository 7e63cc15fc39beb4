# KB9: a later date proved a paid row unpaid

**Found** in a model's review, and shown on real processes by a model tester. Given a later `--date` and a statement that starts after the payment, `verify --unpaid` printed `not_paid`.

**Cause.** The statement had to cover only the validity of the claimed date.

**Fix.** It has to start at the row's horizon, where `transfer submit` also ends its search for earlier uses, or at the first slot. For a UUIDv7 it also has to cover the id's own time.

**Test.** `a_later_date_and_statement_do_not_prove_a_paid_row_unpaid`. The tester's script passes with `--member` added, which KB49 requires.

**Cost.** A proof needs twelve days of the statement instead of three, with the default window.

**Remains.** A claimant who moves the date by more than three windows still gets `not_paid`, for the period that the output names. Nothing in a reference binds it to a date, so only a statement from the first slot excludes that, and requiring one would make every proof grow with the chain.
