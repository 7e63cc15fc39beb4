# A user test of release 0.5.0

A model tester that wrote none of the code used the newest features from the manual, with bad input, repeats, kills and load. It found no lost or repeated payment, and one halt.

## A retirement under load

After a [key's retirement](key-changes.md#the-overlap), the consensus thread verifies the member's pending signatures again. Its author had measured only 10,000 transfers a second.

**Method.** Four validators and `delmora load --banks 2 --signing single` share 16 cores. One bank has two keys, and retires the previous one during the load.
A third member pays ten times a second through a gateway, and each validator's finalized slot is polled every 30 ms. A *halt* pauses two validators for 3 s, about 1 s before the retirement is in force.

| Blocks | Transfers a second | Signed by | Halt | Longest gap of a validator, s | Slowest payment of the third member, s |
|---|---|---|---|---|---|
| 2 MB | 100,000 | The retired key | No | 0.67 | 0.34 |
| 32 MB | 150,000 | The new key | No | 0.31 | 0.31 |
| 32 MB | 150,000 | The retired key | No | 2.4; after the fix 3.2 | 0.34; after the fix 0.53 |
| 32 MB | 150,000 | The retired key | Yes | 6.2 | 6.6 |
| 32 MB | 150,000 | The previous key, with a suspension instead | Yes | 3.4 | 3.4 |
| 32 MB | 150,000 | The new key | Yes | Over 25; 22 | Over 25 in both runs |
| 2 MB | 30,000 | The new key, after the fix | Yes | 3.5 | 3.4 |

**The halt.** The worst case was the one that follows the runbook. A profile had 97% of the consensus thread in `iter_invalid_transfers`, and 82% under `select_batches`: every proposal of every view asked for the validity of the whole pool.
The pool now keeps each answer with its batch. These runs of the sixth row alternated, with the development profile:

| | Longest gap of a validator, s | Slowest payment, s |
|---|---|---|
| Before | 30.0, 28.3, 16.6 | Over 25 in each |
| After | 5.2, 4.5, 6.6 | 5.2, 5.7, 5.8 |

**What remains (KB480).** Each pooled batch is still verified once on that thread, and so is an origin's backlog. A signature of the new key costs 4 µs there, and one of the retired key 22, because a failed batch is checked one by one.
The fix does not touch the backlog, so the two figures of the third row are of the same code path.

A batch under the retired key proves that all of its transfers are invalid. That was built, and measured alternately in µs a transfer:

| Runs of | Before | With it |
|---|---|---|
| 128 signatures of the retired key | 22.0, 20.2, 23.4 | 7.6, 5.5, 7.6 |
| 16 | 28.1, 23.1, 32.5 | 15.8, 13.7, 16.5 |
| 1 | 38.3, 33.0, 38.3 | 37.1, 35.7, 36.7 |
| 128, the keys alternating | 22.8, 20.0, 22.4 | 27.1, 23.3, 28.8 |

It was not kept. It helps only a bank that ignores the runbook, and a block's validity would then rest on no signature being valid under two keys.
The whole fix is to verify in jobs, as for new batches. No test counts the inference's verifications, since it bypasses the replaceable verifier; so KB480 has no expected failure, and the simulator no rotations.

## Gateways under faults

Two members with two gateways each sent pacs.008, returns, altered copies, cancellations and pacs.028 concurrently, under caps, for 170 s. Gateways, an observer and up to all four validators were killed and paused.
Both members changed their encryption keys, rotated their signing keys and retired the previous ones, while one gateway of each kept the retired key.
Every answer, both feeds, camt.054 and camt.053 were compared with the verified chain.

| Build | Payments | Paid | Answers | Faults | Violations |
|---|---|---|---|---|---|
| Before the fix | 21,576 | 14,906 | 95,802 | 66 | 0 |
| After it, development profile | 20,572 | 14,788 | 91,294 | 70 | 0 |
| The release candidate | 22,458 | 16,674 | 100,690 | 66 | 0 |

A gateway with a retired key fails `/readyz`, answers `PDNG` for new payments, and still confirms paid ones.

## The other checks

| Subject | Tried | Result |
|---|---|---|
| Rotation | Unknown members, secret files as entries, two rotations, either key before and after each step, repeats, another member's certificate, an HSM, an observer, old receipts, a replay | As documented |
| Governance keys | Voting, replaced and retired keys; a member's key; one key for two validators; offline and HSM approvals; a key set while a new set waits for its coin key; a lost disk; `set-address` | As documented |
| An upgrade from 0.4.0 | Both features before, in and after the switch, and a migration signed by the new key | Refused until version 4 is in force, then as above |
| `cancel` and `status` | A gateway member's references, a return's UETR and `RtrId`, and its ledger id | The paid return is never reported as cancelled |
| Status page | A kill, a pause, a halt, a restart in it, a lost disk and an observer, with the page open | After a restart the maximum was 5 ms beside a median of 52. Fixed |
| The manual | The commands of the pages for banks, the gateway, settlement, statements, observers, the ceremony, access and Python, and the API's main requests | They work. With a built binary, the first pacs.002 came 1.3 s after `devnet` started |

The manual lacked how to replace or back up a governance key in an HSM. It also did not say that `verify --unpaid` needs a gateway's ledger id: under its UETR, a paid return is `not_paid_yet`. That is a wrong answer, so the command now reports such a row as `not_covered` unless it has `--ledger-ids`, like `transfer cancel`.

These were left:

- `keygen governance` accepts a governance key as `--validator-key-file`, and only `propose` refuses the entry.
- Every refusal of an approver's key begins with a hint about `--config`, also where the cause is another.
- A refused cancellation of a gateway's member ends with the general advice to retry.
- One change may both set and rotate a member's key. The set key then becomes the previous one.

The README's build, the Java examples, the Rust client's example and the operators' disaster runbooks other than a lost disk were not run.
