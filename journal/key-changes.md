# An overlap of a member's keys, and governance keys

Both are optional fields of the configuration, so its proofs, state sync and replay carry them with no new mechanism. Without them every encoding and hash is as before, which an upgraded network needs.

## The overlap

**Problem.** `--set-member-key` invalidates the transfers in flight, and all of a bank's programs must switch in one slot.

| Question | Options | Choice |
|---|---|---|
| Where? | The client signs again with a successor key; the ledger accepts two keys | The ledger. Transfers that are signed already, or by a program with one `key_file`, cannot be signed again |
| How does it end? | A deadline; a second change; the member's own record | The record, signed by the new key. A deadline would stop a late bank's payments, and a second change needs 67 more approvals. `--set-member-key` with the new key also ends it |
| Can the record be replayed? | Sign the change count; sign nothing variable | Nothing variable. A key has a predecessor only once, since a replaced key never returns |
| Who suspends? | The new key; either | Either, because either can pay. A resumption still needs a third key, and revokes both |

The price of having no deadline is that a forgotten previous key stays valid. `configuration show` prints it, and the next rotation is refused until it is retired.

**A transfer does not name its key.** This had stopped the feature before. The core infers a batch's validity in one configuration from its verification under another, and after a retirement that depends on which key signed.
Answering "invalid" would drop accepted transfers of the new key. It would also make validators disagree about a block, depending on when each had verified its batches.
Recording the key in each verdict does not work for a batch that a certificate vouches for. So the inference is exact: in that one case it verifies the member's signatures again, together, and once for each bundle.
That runs on the consensus thread, for the slots in flight at the retirement and for the origin's backlog. A test compares the inference with verification for all pairs of five configurations.
The pending table stays conservative: at a retirement its waiters get `overloaded` and resubmit, while the origin keeps their transfers.

The verifier tries 128 of a member's signatures with the new key, then with the previous one, and only then one by one. Other members' signatures stay in one batch.

**Cost.** Four validators and the generator on 16 cores, with the optimized test profile. Two members send 10,000 singly signed transfers a second, and both change their keys, which is the worst case.
Two runs; the script failed in the first before the retirement.

| Phase | p99, ms | Maximum, ms | Cores of all validators |
|---|---|---|---|
| One key | 284, 276 | 321, 286 | 0.69, 0.70 |
| Across the rotation | 289, 284 | 325, 326 | 0.71, 0.77 |
| Overlap, previous key | 281, 283 | 319, 324 | 0.93, 0.98 |
| Overlap, new key | 302, 299 | 325, 329 | 0.85, 0.85 |
| Across the retirement | 283 | 341 | 0.80 |
| One key again | 278 | 291 | 0.81 |

No transfer was unfinished. A retirement with a large backlog of single signatures [stalls the consensus thread](release-user-test.md#a-retirement-under-load). The simulator has no rotations, since the second verification uses real signatures.

## Governance keys

**Problem.** Approvals needed the plaintext voting key of a running validator. Whoever took over a quorum of hosts could also add members and appoint the settlement agent.

| Question | Options | Choice |
|---|---|---|
| Where? | State outside the configuration; a field of `ValidatorInfo` | The field, so that `approve` finds its validator offline. A zero byte marks it, since no region is empty |
| Who sets it? | The voting key alone; a change | A change. Otherwise a thief of the voting key could replace it |
| What proves an entry? | The governance key's signature; also the voting key's | Both. An operator can check only its own line, so with one signature a proposer could substitute the keys of the 33 whose approvals it does not need |
| In the genesis and in `add_validator`? | New fields in the roster, entries and participants; a later change | A later change. One path serves new, upgraded and joining validators. Until then the voting key approves |
| `set-address`? | The governance key; the voting key | The voting key. The command runs on the validator's new host, and a thief of that key can silence the validator anyway |

Like a new set's, the keys count from the slot after their change. If more than `f` are lost, no change can be approved again, so each needs a backup.
