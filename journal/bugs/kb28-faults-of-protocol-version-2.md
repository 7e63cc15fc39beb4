# KB28: protocol version 2 keeps three faults

- **Recorded by** a model, with the design of protocol version 3.
- **Symptoms.** A statement's hashes [confirm guesses](../statement-salts.md) about another member's transfers. Approvals never expire. A zero coin share discards a block's records.
- **Cause.** All three are rules of execution, which the chain hash covers.
- **Not fixed in version 2.** Any other result would fork a mixed network, and contradict stored chains in a replay. [Version 3](../version-switch.md) has none of the three.
- **Tests.** `a_hash_of_version_2_confirms_the_guessed_fields_of_another_member` asserts that stored slots keep their hashes. `version_2_discards_the_records_of_a_block_that_yields_a_zero_share` asserts the unchanged execution.
- **Closed.** Validators sign nothing under version 2 any more. The slots that it finalized keep their unsalted hashes.
