# KB46: with `--reuse-ids`, a second renewal paid again

A model tester renewed an expired row, waited until the ledger had forgotten the renewal, and renewed it again. Both runs had `--reuse-ids`, and both paid.

The option turned off the whole search. It now drops only the windows before the first date, and ignores only uses from those. All time since the first deadline is always searched, and a window without a proof stops the row.

Test: `a_later_use_is_found_at_any_age_and_is_not_taken_for_the_row`, and the model test. The tester's script passes. Cost: with that option, a row past its first deadline now needs a probe for each window since.
