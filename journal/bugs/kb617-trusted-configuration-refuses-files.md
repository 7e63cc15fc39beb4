# KB617: with `trusted_configuration`, `verify` called valid files altered

**Found by** a model tester, on a machine without stored state, with files that were saved before the trusted configuration.

**Cause.** Nothing verifies until proofs lead to that configuration, and the commands that read files fetched none.

**Fix.** `FileVerifier::new` fetches them if they are not stored, and an outage gives status 3. `reconcile` of a data directory takes them from there, as before.

**Test.** `assert_trusted_configuration_is_required`.

**Cost.** One round of requests, once for each state directory.
