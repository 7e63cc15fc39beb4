# KB95: `status` of an expired UUIDv7 stayed `unknown`

A model tester looked up an expired transfer by its UUIDv7 alone, and got exit status 3 for ever, although the id's time stands for its date.

The lookup had no expiry, so no validator could prove an absence. If it finds no use and nothing pending, and the implied deadline has passed, `status` now looks the id up again with the expiry 0. That applies to files without dates too.

Test: `an_expired_uuid_v7_needs_no_date`. The tester's script passes. Cost: a second lookup for such an id.

The test fails without the second lookup.
