# KB112: an operator's change took effect with exit status 1

Found by a model tester in the fix of KB99, before its release.

**Symptom.** Over mutual TLS with an operator's certificate, `configuration submit` and `set-address` failed with HTTP 403 after they had sent their record.

**Cause.** They prove that their result is current with a slot proof, which only members and auditors could read. No test ran them with a certificate of one role.

**Fix.** Every role may read slot proofs. They contain no transfer, and operators already read block summaries.

**Rejected.** Skipping the proof after a 403: a lagging validator could then bring KB99 back. So the new commands need one upgraded validator, as the changelog says.

**Tests.** The tables of roles in `crates/api/tests/api/access.rs` and `checker/tests/test_access.py`, which required the 403 before. **Cost.** None.

Both fail when slot proofs are restricted to members and auditors again.
