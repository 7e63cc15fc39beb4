# What a peer can make a validator decode, compute and keep

Model testers found seven ways to exhaust a validator by reading the code for about an hour (KB700, KB701, KB710, KB713, KB852, KB853, KB691). A model then read every decoder and queue that a peer reaches.
The rule is that unverified bytes cost time and memory in proportion to their length, and that each queue has a bound of its own. The audit added KB800 and KB801, and the standby queue of KB700.
It missed KB852, which a tester found at the same time: it had checked the count of records, and not the size of one `Operation`. So the bound on decoding is now a test and a fuzz target.

## Transport

| Input | Bound |
|---|---|
| Accepted handshakes | `3n + 64` pending, and as many in 50 ms; 8 KiB each; ten a second for each address. KB800 corrected which one is closed |
| Greeting | 72 KiB |
| Padding and keepalives | 2 MiB for each connection; one a second and 1,024 more |
| Incomplete and unprocessed messages | A window for each link and a budget for each lane. The rest goes through one file for each link, and one such message is loaded at a time |
| The kernel's receive queues | 64 MiB or 12 blocks in all; the link that has held most for longest is closed |
| Send queues | Three blocks for each link, twice that on the sync lane, then an overflow and a reset |
| Link events | A newer one replaces those that it makes obsolete |

## Decoding

| Message | Limit before decoding | Memory for each byte |
|---|---|---|
| Votes, shares, statuses and other fixed sizes | 1 KiB | 1 |
| Batches, offers, assertions | 65 KiB | About 2 |
| Requests, manifests | 67 KiB and 2,048 items | At most 67 KiB in all |
| Records | 130 KiB, two validators' actions | About 1 |
| Proposals and certificates | 1 MiB | About 8, for empty groups of signers |
| Proofs | The lane's: a block and 0.8 MB | About 2, and 6 for empty agent ids |
| Sync replies | The lane's: 5.2 MB by default | Up to 12, for zero totals or tiny batches |

The factors are computed from the types. Lists that double can take twice as much for a moment, and a length prefix alone can reserve 1 MiB. The test and the fuzz target `cost` allow 32.

## Verification

| Work | Bound |
|---|---|
| Signatures | One for 64 bytes, at the lane's rate, with a cache |
| Coins | After the message's signatures. The first invalid one ends that sender's checks in its group, and bans it |
| Coin shares | One for each sender, in the current view only. One job at a time for each view; a failure costs `f + 1` pairings and bans the senders |
| Configuration proofs | One job at a time, of eight proofs, each with one sort and one hash of the members |
| A state | Its hashes first. Then at most `window` configurations, which are the true ones |
| Records of a key generation | One job for each participant, whose lengths are checked before any curve operation |
| Batches | The pool's credit. A failure bans the origin |

## Queues and tables of the core

| State | Bound |
|---|---|
| Pool | Three times each origin's credit, with 512 bytes for each offer; a quota for each proposer's fetches |
| Relay and standby queues | One entry for each offer of the pool, without its batch |
| Instances | The window. In each, one proposal for each proposer of the current view, and one vote and timeout for each sender, view and kind. Nothing of a later coin view is kept |
| Execution votes, checkpoints, watermarks, statuses | The latest of each sender, within two windows |
| Requests for state | One range for each peer, at a limited rate |
| Replies with data or proofs | Eight blocks a second for each peer. KB801 moved the check before the copy |
| Requests for history | 16 for each peer, at the serving rate |
| Assertions | 48 for each peer, of up to 1,000 claims, with a timeout |
| Downloads | Their windows in bytes; only replies to open requests are kept |
| Records | One message for each participant, and 64 from the API |

## Left as it is

- An unrequested sync reply or proof is decoded before it is dropped. With blocks of 32 MB that is up to 70 MB times the factor above, which no budget lists. A client reads up to 141 MB of `/v1/settlement/state` in the same way.
- Peer budgets count plaintext. TLS records of one byte, or with padding, cost the network thread more than that; only its turns of 128 KiB limit them.
- A peer can reconnect ten times a second from each address. Each reset makes an origin resend the batches that have missed their slot, at most once for each block, and withdraws a pending switch (KB861).
- The queued assertions of `f` faulty peers can take 50 MB at 100 validators, which only the fixed allowance covers.
