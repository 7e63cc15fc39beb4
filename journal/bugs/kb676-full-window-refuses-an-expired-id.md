# KB676: a full window refused a dated id whose range had ended

- **Found by** a model tester of 0.5.0.
- **Cause.** The exemption of expired transfers compared only the deadline. In version 4 the id's range can end earlier.
- **Fix.** It takes the earlier of the two.
- **Test.** `no_window_limits_a_dated_id_whose_range_has_ended`.
