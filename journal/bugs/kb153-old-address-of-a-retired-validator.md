# KB153: a validator that moved was dialed at its old address after its removal

- **Found by** a model tester, as a lead. It was reproduced in a unit test only.
- **Cause.** The core keeps only the first configuration of each ended validator set, and took its validators' addresses from that one. Retired validators supply old blocks, so peers still dial them.
- **Fix.** It also keeps each validator's entry in its last proved configuration.
- **Test.** `a_validator_that_moved_keeps_its_address_after_its_removal`.
- **Cost.** One entry for each validator that the chain has had.
