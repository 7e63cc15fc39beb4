# KB860: delayed reviews handed the chain to validators that had stopped

**Found by** a model tester. The joining validators sent their reviews to an origin that was cut off, or during a halt, and then stopped. When the chain took the reviews, it scheduled the stopped set and halted.

**Cause.** Only the sender checked that the new set runs (KB286). An origin kept a record until a block held it, pools keep it through a halt, and execution accepts a review of any age.

**Fix.** The sender's condition now holds at all three places. An origin withdraws reviews and reveals whenever it does not see an active quorum of the new set with its margin, and a proposer skips them then. Senders repeat them every six slots.

**Why no lifetime,** as the report proposed. Slots do not pass in a halt, so pools would still offer the record. A lifetime in seconds would also drop a member's suspension that was accepted in a halt.

**What remains.** A block that was proposed while the set ran can be decided after a halt of any length, and a faulty proposer or one of release 0.5.0 takes any review that it has. A last slot in each review would close the latter, and needs a protocol version.

No rule closes the former. Once a quorum has voted for a block, one validator may have finalized it, so all must, however late, and its execution can read only the block and earlier state. A last slot or time in the review holds in it.
A further confirmation by the new set would be in another block, which can be delayed in the same way. Over `f` validators of a set that is due have then stopped, which is outside the fault model.

**Tests.** `delayed_reviews_do_not_schedule_a_set_that_has_stopped`, for the partition and the halt, and `a_proposer_skips_only_reviews_and_reveals_while_the_next_quorum_is_inactive`.

**Cost.** A key generation also needs one origin and one proposer that hear the new set.

The remainder is the expected failure `proposed_reviews_do_not_schedule_a_set_that_has_stopped`.
