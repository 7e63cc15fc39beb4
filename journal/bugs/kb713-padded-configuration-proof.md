# KB713: a padded configuration proof made a receipts file unverifiable

**Found by** a model tester. A validator put a false entry of 102 MB before the true one in `amendment.members`. The proof verified, and the client stored it and copied it into the bank's receipts file, whose line then exceeded the limit.

**Cause.** A hash covers only an amendment's result, and a later entry overwrites an earlier one. Clients, validators and observers kept the bytes that they had received. Admission and `verify` also took such entries for keys that a member has had.

**Fix.** `ConfigurationProof::verify` returns the proof in the one form that the chain has scheduled, and that is what everybody keeps. A data directory's proofs are normalized when they are loaded, and a client rewrites a padded file in its `state_directory`.

**Why not refuse it,** as the design and the report proposed. Release 0.5.0 may have stored a padded proof, and serves it honestly. A refusal would ban that validator in a rolling upgrade, fail the client's state directory,
and void saved files that verify today. Normalizing needs no second, lenient path for those.

**What remains.** A line of a receipts file that already exceeds 64 MiB is still refused. `delmora transfer status FILE --receipts NEW_FILE` fetches those receipts again.

**Tests.** The property `every_amendment_that_verifies_is_kept_in_the_form_that_the_chain_scheduled`, `a_padded_proof_is_kept_without_its_padding` in the client, and `stored_configuration_proof_is_served_without_its_padding` in storage.
The simulator compares every stored amendment with the reference chain's.

**Cost.** One more sort of the amended members for each proof.
