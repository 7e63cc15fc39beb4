# KB38: one member grew the memory and the WAL without bound

A model tester sent large transfers whose UUIDv7 ids implied a deadline 500 ms ahead, or made them conflicts through another validator. After 35 s the validator had 1,242 MiB and a WAL of 1,599 MiB, while its quota showed 12 MB.

The API and the core each had their own idea of a transfer's lifetime. The API released the quota when it could answer, and the core queued the body until a block skipped it. The core also knew only explicit deadlines.

Only the core releases quota now. After each block the origin drops what is past its deadline, and reports for each member the bytes that it received less those that it still holds. No path that drops a transfer can therefore forget its release.
A resolved conflict stays charged until a block skips it. The same pass removes the ids of dropped transfers from the members' queues, which would otherwise grow in their place.

Rejected: the core drops what the API has resolved. The API can answer `overloaded` for a transfer that it has called `pending` before, so accepted transfers would be lost.

Tests: `a_resolved_transfer_stays_charged_until_the_backend_releases_it`, `a_conflict_stays_charged_for_as_long_as_its_origin_holds_it`, `a_transfer_is_dropped_and_released_at_the_deadline_that_its_id_implies` and `removed_transfers_leave_no_id_in_their_queue`.
Half of the simulator's short-lived transfers now have their deadline in their id.
Both variants of the tester's script pass: at most 166 MiB in 90 s, and a WAL that levels off near 210 MiB with deadlines of 500 ms and 69 MiB with conflicts. The validator survives the pause.

Cost: one pass over the pending transfers for each block.
