# KB851: an observer verified blocks with a set that its own chain had ended

**Found by** a model tester. A source withheld the proof of a new set. The observer then stored certificates below the quorum, and with retired keys even other blocks. After one more change it never started again.

**Cause.** Its verifier got proofs from the ledger only at a start. The ledger built later proofs from the unchecked certificates, never replaced them, and an invalid one was fatal at a start.

**Fix.** Each block needs a quorum of the configuration that the executed state has for its slot (KB702). The verifier gets each proof that the ledger builds, so no source can withhold it.
A start keeps the stored proofs as far as they are valid, and the store replaces a proof by one with more signatures.

**What remains.** Blocks that release 0.5.0 has stored with false certificates stay. `delmora verify DATA_DIR` finds them, and such an observer needs an empty directory.

**Test.** `an_observer_verifies_with_the_set_of_its_own_chain_although_its_source_withholds_the_proof`, on real processes.

**Cost.** One lookup in the store's map for each block.
