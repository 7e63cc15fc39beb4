# KB692: a member recovers the caps that precede the network's first transfers

Open. No fix was built yet.

- **Found by** a model tester of 0.5.0, who recovered six of six caps in 5 s.
- **Cause.** A block's salt hashes only transfers' signatures, and the seed starts at zero. Until another member's first transfer, a member knows every input of `statements_root` except the caps, and tests guesses against it.
- **Options.**
  - Mix each agent record's signature into the seed, under a rule in the genesis. It closes the hole for new networks, and is the plan. It needs a new genesis version in the ceremony, the checker and the Python client, and no client of 0.5.0 could read such a genesis.
  - Activate that rule by a record. Release 0.5.0 would skip the record, so a rollback would fork the chain hash, as in KB600.
  - Refuse a member's own cap until two members have sent a transfer. It needs no format, but breaks the documented set-up, in which caps precede payments.
  - Withhold those slots' proofs from members. Every chain hash and anchor exposes the same root.
- **Workaround.** Two members each submit a transfer, which may be refused or a cancellation, before the first `set-cap`.
- **Test.** `no_commitment_confirms_a_guess_of_a_cap_that_precedes_all_transfers` is expected to fail.
