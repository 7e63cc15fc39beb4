# KB850: a cached slot proof vouched for forged accounts

**Found by** a model tester. One validator without any key made `positions` and a camt.053 show invented totals.

**Cause.** The client checked an account against the received slot proof, and then let `accept_slot_proof` replace that proof by a cached one with the same header and `outcomes_root`. Nothing compared the two `statements_root`s.

**Fix.** A cached proof stands in only for one with an equal commitment, and accounts and states are checked after the proof is accepted. Either change alone closes it.

**Elsewhere.** The cache of absences compared only the digest, so it accepted a true claim with any signatures. It now compares those too. The ingress replaces a certificate by an equivalent one before anything reads it, and its cache of signatures covers message, signer and signature.

**Tests.** `a_cached_slot_proof_stands_in_only_for_an_equal_commitment` and `a_verified_absence_does_not_vouch_for_other_signatures`.

**Cost.** Two comparisons.
