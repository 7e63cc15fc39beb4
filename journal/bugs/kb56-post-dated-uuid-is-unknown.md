# KB56: a paid transfer with a post-dated UUIDv7 was `unknown`

Model testers paid a transfer with an explicit expiry and a UUIDv7 of a later time. Near that time, a lookup without the expiry said `unknown`.

The validator assumed that an id with a recent time could not have left the index. That case is deleted, so the lookup reads the history, and is `finalized` or `indeterminate`.

Test: `a_paid_transfer_with_a_post_dated_uuid_v7_is_never_unknown`. Both testers' scripts pass.
Cost: on a chain that is older than two windows, a lookup of an unused UUIDv7 without an expiry reads the history and is `indeterminate`. With `expires_at_ms=0` it is `unknown`, as before.
