# KB122: `verify` accepted unproved content in receipts and carried proofs

**Found by** a model tester. Added fields inside a receipt, an anchor or a configuration proof passed, as did any JSON under an escaped `configuration_proofs`, and a false proof of a configuration that the reader had stored.

**Cause.** The check of KB48 covered chosen parts of a line and exempted others by name. `add_proofs` skips known configurations.

**Fix.** One rule in both clients: a whole line is parsed, encoded again, and may have no field that this encoding lacks. No name is exempt. Python now also verifies a version 1 line, which it skipped.
`add_carried_proofs` verifies a file's proof of a known configuration against the previous one. Comparing it with the stored proof would be wrong, since headers and signers differ (KB60).

**Tests.** `no_object_at_any_depth_may_have_a_field_without_a_proof` and `a_carried_proof_of_a_known_configuration_is_verified`, in both clients. The tester's script passes.
The samples verify, and so do fresh receipts, statements and exports of releases 0.2.0 and 0.3.1 with two carried proofs.

**Cost.** Each line of a receipts file is encoded once more, and adjacent single receipts no longer share the parse of their slot's proof. It was not measured.

**`transfer.signature`** was the submitted signature, which no proof covers. It differs from `receipt.signature` if a body is sent again in another bundle.
Writers now save the proved one, or zeros if that is the tag of a bundle that they lack. Readers accept those two, and a signature of the debtor that is valid in any known configuration, as earlier releases saved.

In one run each, validators of 0.2.0 and 0.3.1 confirmed the repeat of a paid body whose signature has a flipped bit. A file with such a repeat equals an altered one, so it is refused too, after its last receipt.
It still opens: Python first yields every receipt, and `transfer status FILE --receipts NEW_FILE` writes a valid file.

Tests: `a_false_transfer_signature_is_neither_verified_nor_saved`, `test_an_altered_transfer_signature_is_refused`, `test_a_saved_signature_is_the_proved_one_or_a_valid_one`.
