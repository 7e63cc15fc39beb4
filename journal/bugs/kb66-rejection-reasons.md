# KB66: rejection reasons and HTTP/2 heads were not charged

## Rejection reasons

A model tester sent 18 JSON submissions whose transfers had a long string of control characters in a numeric field, and read no response. The validator took 2.1 GB, with 160 MiB charged.

The decoder's message quotes the value with escapes, at six times its size, and each element kept two copies. A reason now has at most 200 bytes and is charged, and a problem's `detail` has at most 1,000. The middle is omitted, so the field's name and the expected type remain.

Test: `a_reason_or_a_detail_quotes_only_a_part_of_a_long_value`. The tester's script passes, with a peak of 166 MiB of which 161 are charged. No cost was seen.

## HTTP/2 heads

A model tester held 24,000 HTTP/2 lookups open, each with 440 small header fields. The validator took 1,895 MiB, with 162 MiB charged.

Every request was charged 7 KiB, whatever its head, and such a head takes about 90 kB once it is decoded.

`handle_request` now charges the part of a head beyond 3 KiB, and counts 200 bytes extra for each field.

Test: `the_fields_of_an_open_request_are_charged`, which fails without the fix. The tester's script passes. Cost: a client with large heads gets 429 sooner.
