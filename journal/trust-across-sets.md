# Trust across validator sets

## Problem

A client accepted `f + 1` signatures of any set that had run the slot. After the set grew from 4 to 7, two validators, which the new set tolerates, could prove an applied transfer expired.
A validator installed a state on `f + 1` replies of the last set that it knew.

## Clients

| Option | Result |
|---|---|
| A quorum of execution votes in every receipt | Not built. It doubles their signatures, and waits for the slowest third |
| Refuse all `f + 1` proofs of an ended set | Sound, but adding one validator voids every saved receipt |
| Count only the signers that remain in the latest set | Chosen. It is as sound, since an index keeps its key, and one comparison covers votes, checkpoints and attestations |

The anchor of the old set's last slot comes 16 s later. A validator therefore proves such slots with the new set's first checkpoint and the steps to it.

A saved file that spans a change carries the proof that voids its own earlier lines. Refusing it would gain nothing, because a forger would omit the proof. So only what the reader knew before the
file counts. If that voids a line, `verify` asks validators for the slot's certified header. A warning was rejected: it would report a forged receipt as valid.

## State sync

| Option | Result |
|---|---|
| Only the certified header at `slot + W` | Peers serve their latest state, so every lost disk would wait 16 s longer |
| Only a quorum of equal replies | One round trip, and the same threshold. But with 4 validators, one liar that still votes denies it for ever |
| Either | Chosen. Neither needs a new message, so both work with peers of release 0.2.0 |

## Trusted configuration

A validator stops if the proofs contradict its trusted hash, instead of searching for another chain. That takes a quorum of retired keys, and an operator must know of it. A client stores no proof until the
chain reaches the hash, so a forged prefix cannot block a later attempt.
