# KB75: a validator with a fast clock accepted early transfers

A model tester set one wall clock a minute ahead. That validator accepted deadlines beyond the window, and every fourth block skipped them as `early`.

Admission read the wall clock. After each `early` outcome the API submitted the transfer again, and that copy, which had no lower time bound, replaced the origin's restricted one.
Admission now reads the calibrated clock, every queued transfer has its whole range from the start, and the API submits nothing again.

Tests: `a_wall_clock_that_runs_ahead_admits_no_early_transfer`, and `an_origin_keeps_an_early_transfer_until_a_block_applies_it`, which no longer allows an `early` outcome. The tester's script passes: all are `rejected`. No cost was seen.
