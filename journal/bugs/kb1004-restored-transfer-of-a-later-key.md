# KB1004: a restart recorded the wrong key for a pending transfer

- **Found by** a model tester. Release 0.5.0 does not have it.
- **Symptom.** The chain's first change rotates a key, and a validator crashes with a pending transfer of the new key before its archive has that change. The old key's retirement then dropped the transfer.
- **Cause.** The API skipped the verification of restored runs under the genesis, since no key could have been revoked. [Recorded signers](kb671-new-key-resend-is-dropped.md) then named the key of the genesis.
- **Fix.** Restored runs are always verified. The core does not record signers, and verifies only after the WAL's blocks.
- **Test.** `a_restored_transfer_of_a_later_key_is_not_recorded_under_the_key_of_the_genesis`, and the tester's script.
- **Cost.** A start verifies the pending transfers also on a chain without changes.
