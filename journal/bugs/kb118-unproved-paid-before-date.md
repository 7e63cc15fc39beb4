# KB118: a paid or pending row with a reused id is `paid_before_date` (open)

Found by a model tester. An id was sent again with `--reuse-ids`. If the listed validators lagged, or the one that held the row was stopped, `status` exited with 1 and advised a new id, which pays twice.

**Cause.** `Evidence::is_unpaid` takes unproved `unknown` statuses for a proof that a body never takes effect.

**Attempt.** Commit `9721593` requires a proof in both clients, and was reverted. With it, a paid file under a new date usually exits with 3 instead of 1, and four tests that expect the earlier statuses fail:
`a_batch_id_that_is_reused_with_a_later_date_does_not_succeed`, `a_later_use_is_found_at_any_age_and_is_not_taken_for_the_row`, `the_receipt_of_an_earlier_use_decides_no_lookup` and `test_each_row_is_paid_once`.
Left to do: apply it again, examine those four, and check that such a row still gets a definite answer after its deadline.

**Test.** `a_row_with_a_forgotten_use_is_open_until_its_deadline` is expected to fail.
