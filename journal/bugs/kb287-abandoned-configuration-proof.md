# KB287: the proof of an abandoned configuration spreads

**Found by** a model tester.

**How it showed.** An override gave up a change of the configuration. One validator later started once from a directory of the abandoned chain, and all peers stored its proof. The chain then halted, or a member's valid transfers stayed pending, also after restarts.

**Cause.** Any proof that followed from the genesis was adopted, and ranked above the configurations of the own chain.

**Fix.** `ChainState::contradicts_proof` holds if the chain has another configuration of that number, or has finalized the slot that would have caused it. The core neither stores nor adopts such a proof, and `/readyz` warns while a peer serves one.
The core and the ledger also apply the test at a start and after each block, to proofs that they took while they were behind. The file stays until the real proof replaces it.

**Safety.** Within the fault model every proof is of the one chain, so the test never holds and nothing changes. Outside it, a validator follows its own finalized chain.
A proof therefore no longer halts an accidental fork that is past the change's slot; an intact peer's watermarks still do (R6.2), and the warning shows it. Stopping at such a proof was rejected: after an override, one faulty validator could stop all others at will.

**Tests.** `a_proof_counts_only_until_the_finalized_chain_contradicts_it` and `configuration_proof_is_served_only_until_the_own_chain_contradicts_it`. The tester's script passes for a set and for a key.

**Cost.** One comparison for each proof and block.

## KB296, open: holders that have no chain to compare

A client, or a validator that has not reached the change's slot or has skipped that configuration by a state sync, still accepts the abandoned proof. It has a quorum's signatures, and an override signs nothing that revokes it.
The runbook's "Conflicting chains" now has the steps for data directories and for banks' state directories.
In a run that skipped them for the validators, the chain resumed and all discarded the proof. The validator that the abandoned change had removed kept its API closed, since only a restart undoes a retirement.
