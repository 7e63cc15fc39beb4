# KB41: `status --id` confirmed a payment that `submit` had refused

A model tester paid an id under one date, and looked it up under a later one. `submit` said `paid_before_date`, and `status --id` said `finalized` with exit status 0.

`look_up_key` had its own conversion of lookups, which never saw the date. It now builds the same `Payment` as a row, and shares `decide_status` (KB40) and the wording with files. It knows no content, so it prints the paid one.

Test: `a_file_that_was_paid_after_the_next_date_does_not_confirm_the_next_file`. The tester's script passes. Cost: none.
