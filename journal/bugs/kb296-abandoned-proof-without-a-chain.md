# KB296: clients and laggards accept an abandoned configuration proof

- **Found by** a model tester, as part of [KB287](kb287-abandoned-configuration-proof.md).
- **Cause.** The proof has valid signatures, and only a finalized chain past its first slot contradicts it. Clients and laggards have none. It takes an earlier override, whose runbook now deletes such proofs.
- **State.** A limit, by the argument below. A validator now names the configuration in `/readyz`, as in [KB298](kb298-abandoned-set-bans-its-peers.md). A client does not.
- **Test.** `a_laggard_reports_a_proof_that_its_peers_have_abandoned`. It replaces an expected failure that required the refusal, which no safe rule can give.

## The attempt

A laggard refused a proof while `f + 1` validators of its set reported a later slot and fewer proofs. That passed the expected failure and the simulator's reconfiguration tests, and was undone for two reasons, both from the code.

- A laggard cannot know whether its set has ended. `f + 1` retired keys could send the same statuses against a real proof, although one honest peer serves it. G6 promises that this peer is enough, and a retired key is no fault.
- Validators that have lost a proof's file report fewer proofs too, so they would refuse the copy that an operator has restored on one of them.

A simulated schedule for the first case, with four such retired validators and one lost disk, still caught up in 5 of 5 seeds. Why is unknown.

## Why no rule decides it

Take two runs. In one, an override gives up the change, and the old set continues. In the other, the change stands, the old set ends, and its keys later sign the same continuation.
A client or a laggard receives the same proof and the same messages in both. It must drop the proof in the first, and keep it in the second, since retired keys cannot mislead anyone who holds the next proof.
A revocation that the override signs changes nothing: those keys can sign it in the second run too. Only the operators know which run it is, so the runbook has them delete the proof.

Protocol version 4 could have recorded an override on the chain. That is such a revocation too: a laggard would verify it with the keys of the old set.

The expected failure `a_laggard_refuses_a_proof_that_its_peers_have_abandoned` is restored.
