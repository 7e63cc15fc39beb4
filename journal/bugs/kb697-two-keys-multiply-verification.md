# KB697: both keys of a rotation cost five times the CPU

Found by a model tester. A member whose singly signed transfers alternated between its two keys cost every other validator 107 us a transfer, against 22 with one key.

**Cause.** A transfer does not name its key. A chunk of 128 with both keys failed two batch checks, and was then verified one by one, with up to two checks each.

**Fix.** The origin already records each transfer's key. It now seals a member's transfers of the previous key before those of the current one. The verifier finds the end of each segment by a binary search of single checks, and verifies the segment as a batch.
Any order still gets the right verdict, so no format or rule changes. In the origin's admission, a signature of a member with two keys weighs four, so the one classification comes from that member's share.

Rejected on paper: naming the key in the run, which changes the batch format; and bisecting a failed chunk, which verifies it about five times for one boundary.

**Tests.** `a_batch_has_the_transfers_of_each_key_together`, `segments_of_two_keys_cost_under_twice_as_much_as_one_key`, which counts verifications, and `any_order_has_the_right_verdict_at_a_bounded_cost`.
The tester's script: 26 us with two keys and 24 with one; another member's median latency was 0.06 and 0.05 s.

**Cost.** Within one batch, a member's transfers can change their order during a rotation. The origin still verifies mixed signatures one by one.
A faulty origin, or one of release 0.5.0, can still seal them mixed, at up to three single checks a signature instead of two.
