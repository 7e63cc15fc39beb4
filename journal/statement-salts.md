# Salts in a statement's proofs

## Problem

In protocol version 2, the first sibling in a member's path is the hash of its neighbour's head. It changes when the neighbour pays, and a member recovered a neighbour's amount by
hashing guesses. While writing the test, a second oracle appeared: `index_hash` covers each applied transfer's id and fingerprint, and every slot proof shows it. In a block with one
transfer it confirms a guess just as well.

## Options

Only the chosen ones were built.

| Option | Why not |
|---|---|
| A salt inside the leaf, sent in the proof frame | It changes the frame and every verifier, also those that banks wrote |
| A salt only in leaves that change | Unchanged siblings still show who was idle |
| A seed from batch digests or the chain hash | A receipt reveals its batch's digest, and the chain hash is public |
| A seed from the heads | They hash guessable fields only |
| A secret from the coin | It needs a threshold signature in every slot of the fast path |
| A seed from transfer signatures, and the salt as a sibling | Chosen. No member receives another's signature, and a verifier just folds one more step |

The seed is a hash chain, because a block with only the reader's transfers has no secret of its own. `index_hash` needs only its block's salt: if the reader knows that, the block has no other debtor.
One signature for each run of a debtor is hashed instead of all, since a bundled transfer's tag costs a hash to derive.

The whole tree is hashed in every slot: three hashes a member, which took 0.1 ms of CPU time at 200 members and 4.8 ms at 10,000 (test profile, mean of 200, loaded machine). A key list and a state grow by 36 bytes. Both put the salt behind a length that no list has, so that their version 2 bytes,
which release 0.2.0 reads, stay the same.

## What remains visible

`batches_root` shows an empty block, and `index_retain_until_ms` the latest retention in a block. Neither names a member. Hiding the first would need a dummy batch in every block.
