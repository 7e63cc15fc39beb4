# A coin key for a new validator set

## Problem

The genesis ceremony stops when one participant is silent. A change of the validator set must finish while `f` are silent or lie, and a validator with an empty disk
must get its share back.

## Options

These were compared by reasoning; only the chosen one was built.

| Option | Why not |
|---|---|
| Publicly verifiable sharing of scalars | It needs range proofs that none of the project's libraries provides |
| The ceremony's identity-based encryption, with provable complaints | Validators of a version 1 genesis have no encryption key on the chain. A registration round would leave every validator that is down without a share |
| Acknowledgements alone | Faulty dealers can cheat different recipients, so no `f + 1` dealings need share a quorum |
| Dealers publish the shares of all who did not acknowledge | With a threshold of `f + 1`, one honest share in the clear breaks the key |
| Accusations without proof, answered by revealing the accuser's share | Chosen: only faulty participants accuse an honest dealer |

Shares are padded with an X25519 secret between an ephemeral key and the validator's Ed25519 key. Pads add up like shares, so the state keeps one 32-byte sum a
validator and `f + 1` ephemeral keys, about 5 kB at 100 validators, instead of 109 kB of ciphertexts.

Reviewers decode the commitments, not the ledger, because 100 dealings in one block would hold execution for 3,400 subgroup checks. For the same reason a block executes at most
eight reveals, each with one combined check.

## Activation

Operator changes and self-service records have separate counters. With one counter, a faulty validator could invalidate every offline approval by changing its address.

The proof of a configuration is the anchor in the last slot of the old one, so it can be rebuilt from blocks and needs no extra signatures. A version 1 slot commits to no configuration,
which is why the upgrade applies in the slot of its own record.
