# Net debit caps, cycles and positions

## The problem

A member could pay any amount and get `finalized`, and net positions were an unsigned CSV from rereading the chain.
The design asked for totals under the member's statement head, a cap check in block order, an agent's records and cycles, at no more than 0.2 us a transfer.

## How the index tells a refusal from a payment

A refusal uses its id, and must stay a refusal after a state sync, a restore from key lists or the permanent log, and in answers with `receipts=false`, which read no block.

| Option | Verdict |
|---|---|
| A flag in the entry | It changes the 40-byte table entry, the key lists, the permanent log and `index_hash`, all of which release 0.4.0 also reads |
| The complement of the fingerprint | A lookup has no body, so it could not tell |
| **One fixed fingerprint, 16 bytes `0xFF`** | No format changes, and no body has it. Chosen |

So a block calls a repeat of a refused body `conflict`, never `duplicate`, and the API answers `limit_exceeded` for any body with that id, as it answers `cancelled`.
`Receipt::verify_inclusion` still fails for a refusal, so code that knows only "has a valid receipt" cannot take one for a payment.

## Which currencies have totals

A correction to the design, which wanted totals in every currency. Validators accept any three capitals, and a payment of zero creates totals at its creditor too.

| Option | Verdict |
|---|---|
| A limit for each member, or for the network | A member fills others' entries with junk codes, and real currencies get no totals |
| A frozen ISO 4217 list | One member can create 180 entries at each of 10,000 members: 86 MB for each cycle |
| **Only currencies in which the agent has set a cap, at most 16** | No member can enlarge the state, and the columns are dense. Chosen |

A network without an agent then has no state, no cost and the same hashes as before, but also no `positions`. An agent with unenforced caps gives it those.

## Where the totals are committed

A separate tree of accounts would show a member when its neighbours' accounts change, unless it were salted again in every slot. Extending the head would break every verifier of statements.
So the account's hash is the first sibling of the head's leaf, below the salt: verifiers fold any path. The hash has two levels, so that a payment hashes only the open cycle's totals, in one SHA-256 block for one currency.
`StatementTree` now caches each member's node, so an idle member's leaf is no longer hashed in each slot, with or without caps.

Positions of any age need no new storage: the statement index already stores the state every 64 slots, and a closed cycle stays in the state for at least 64. The API finds that state by a search over the periods.

## Retries

A retry id that is the hash of the previous id would leave `reconcile --compare` and `verify --unpaid` unable to match a statement's payment to its row without lookups; the second would have called a paid row unpaid.
So all retries of a payment share 15 bytes, and the last is their number. Every call on payments follows refusals by lookups, also without `--retry-refused`, because a repeat of the file must report a retry that another machine paid.

## Cost

`cargo run --release -p delmora-execution --example time_caps -- MEMBERS TRANSFERS 1.2`, with thin LTO, on one core of an AMD EPYC with SHA-NI and without AVX-512, beside other load.
It executes 40 blocks alternately without and with caps, and prints the medians. Creditors are uniform, which changes the most accounts. Three runs each, in us a transfer:

| Members | Transfers a block | Without caps | Added by caps |
|---|---|---|---|
| 200 | 3,750 (the reference load) | 0.31 | 0.028, 0.031, 0.030 |
| 700 | 75,000 (`peak-burst`) | 0.40-0.41 | 0.043, 0.048, 0.038 |
| 10,000 | 25,000 (`peak-day`) | 0.51-0.53 | 0.111, 0.107, 0.115 |
| 10,000 | 3,750 (`many-banks`) | 1.09-1.10 | **0.234, 0.241, 0.247** |

Earlier builds, on a busier machine, measured 0.047, 0.046, 0.172 and 0.461. The last row misses the target: almost every transfer changes another account, at three SHA-256 blocks each, which is 0.9 ms a slot.
The profile shows SHA-256 first and `memmove` second. Keeping freed pages (`MALLOC_TRIM_THRESHOLD_`) changed nothing. Putting the account's hash into the salt would save two blocks for each active member and cost one for each idle one, so it was not built.

No idle member is hashed, but a slot with a payment copies the flat columns of its currency: about 0.09 ms at 10,000 members, beside 1.9 ms for the salts. A close, a settlement or a new default cap hashes every account once.

## What the tests found

- The checker's first run with caps reported P4, "finalized no new transfer". Its audit had accepted a refusal as its new transfer, which its liveness check rightly did not. The audit now pays the debtor itself, which is within any cap; the check is unchanged.
- A review of `size_limits.rs` found that the limit on a state sync's message had no room for accounts. It now has 512 bytes a member. The true bound is 15 kB, which would enlarge every link's buffer.
