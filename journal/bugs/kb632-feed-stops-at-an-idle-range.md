# KB632: the feed stopped at a long range without entries

Found by a model tester. With an hour of idle slots in a cold store, every request returned the same empty page.

**Cause.** Each request scanned from the last entry, and dropped its progress at its deadline. A cursor beyond the end also got empty pages, so a consumer with another network's cursor skipped payments.

**Fix.** `statement_index.rs` keeps every proved position, for all requests. A read scans up to 1,024 idle slots, and then bisects. If the next entry is known to exist, the deadline does not end the search. An end that is older than 3 s is replaced by a probe of the validators' latest slot, so a restart costs one probe and a search. A cursor beyond the end gets 409, but only against a block that is stamped after the request, since another gateway may be ahead.

**Tests.** `each_entry_is_found_in_a_logarithmic_number_of_steps` (seeded, with gaps of up to 10^8 slots and restarts); `tests/gateway/test_feed.py`, `test_a_cursor_beyond_the_end_is_an_error`.

**Cost.** A poll of under 3 s that finds nothing asks each validator for its latest slot. Reads of old slots take turns.
