# KB296: clients and laggards accept an abandoned configuration proof (open)

- **Found by** a model tester, as part of [KB287](kb287-abandoned-configuration-proof.md).
- **Cause.** The proof has valid signatures, and only a finalized chain past its first slot contradicts it. Clients and laggards have none. It takes an earlier override, whose runbook now deletes such proofs.
- **Test.** `a_laggard_refuses_a_proof_that_its_peers_have_abandoned` is expected to fail.
