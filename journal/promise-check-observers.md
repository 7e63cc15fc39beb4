# Promise check after observers, rule I7 and central leaders

A model tester that wrote none of the code checked the [promises](../docs/promises.md) on release builds. Up to four networks shared four cores of a busy machine, so no latency here is a benchmark.

## Method

| Promise | Checked by |
|---|---|
| P1 to P6, receipts, refusals, ids, statements, accepted transfers, signing floors, caps and cycles | The [checker](../docs/checker.md), with two observers among the servers that it reads |
| Old receipts, lookups and large resends | Added requests, whose every result the checker verified: binary resends of up to about 2,000 transfers from blocks of any age, mixed with edited and re-dated bodies, and binary lookups of up to 600 keys |
| An observer never says `unknown` of a final transfer, or `pending` | A lookup at both observers right after a validator's receipt, three times a second. The second observer read from the first |
| KB405 | Release 0.4.0 paid 280 UUIDv7s of four members, dated 50 to 326 s ahead, with a window of 30 s. After the switch these members, which never migrated, sent renewals, cancels and lookups twelve times a second |
| The Rust client's answers | `delmora load` with resends, polls and conflicts, and `testbed report` |
| No fork and no invalid transfer | Equal chain hashes and statements from slot 1 at every validator and observer, and `verify --replay` of the directories that had neither damage nor a cold store |

Three wrong answers that were planted in a record were all reported: another transfer's receipt, a false `conflict`, and an observer's `unknown`.

## Runs

| Run | Validators | Faults | Applied on 2580279c or c7610744 | On 5fa160c4 |
|---|---|---|---|---|
| Upgrade and rollback | 4 | Mixed releases with a kill, a cut, a halt and two empty disks; all back to 0.4.0, and forward again; cold stores; a state sync before and after the switch; a validator that is cut off across the switch accepts repeats | 185,243; 71,095 | 71,016 |
| Upgrade with three empty disks | 4 | Three validators state-sync before the switch, in later runs with a slow restoration; observers lose their disks | 184,710; 104,254 | 104,127; 104,400 |
| Upgrade with offline cold stores | 4 | The same, but nobody can read the payments' blocks until 20 s after the switch | | 82,023; 82,304 |
| Blocks of up to 32 MB, bundles | 4 | Kills, pauses, cuts in one and both directions, an empty disk, a halt, a kill of all, a laggard that the quorum needs; observers killed, paused and emptied | 1,500,254 | 2,002,231 |
| Single signatures | 7 | The same | 166,708 | 165,929 |
| Damage | 4 | The same; bit flips in the archives of a validator and an observer, and in 4% of the response chunks of all sources of the other observer | 501,476 | 501,052 |
| `fault_schedule.py full` | 10 | Its own | Passed | Passed |
| `test_settlement.py` | 7 | Its own, with caps | | Passed |
| `bench`, exactly a quorum | 7 | Two frozen, killed or cut in turn, two more at 5% CPU, an empty disk, a revoked key | 511,494 | 510,309 |
| `bench`, deadlines of 3 s | 10 | Rotating freezes and CPU limits, a revoked key, a replaced validator | 88,455; 117 expired | 88,732; 22 expired |

No promise was violated, no process exited by itself, and no post-dated id was paid again, cancelled or finally expired. Blocks gave `unmigrated` to the repeats that the isolated validator had accepted under version 3.
Only two runs reached the state before the agreement: the second with three empty disks, and the second with offline cold stores. There the validators without a record answered `overloaded` or `indeterminate`. In the others, `f + 1` had read their blocks in time.
With exactly a quorum and no CPU limit, the chain kept its four slots a second in every measured interval of the first six rows.

## Reports that were no violations

| Report | Explanation |
|---|---|
| Absences with `f + 1` signatures, 7 to 30 in each upgrade | Each came from a validator that ran 0.4.0 then, a documented limit of the checker |
| A post-dated id was `unknown` or `expired` in a lookup that named a new deadline | [Such a lookup](../docs/api.md#lookups) is about that attempt. Without a deadline it was `finalized` or `indeterminate`. The tester's first rule was wrong |
| The run with exactly a quorum had a p50 of 8.2 s and a stall of 10 s on 5fa160c4 | Other runs saturated its cores: 42% of the proxy's deliveries were late. With the same seed and no other run it had 514 ms and 3.8 s, and on c7610744 517 ms and 2.5 s. Up to 13% of its slots go to coin views even then |
| Two upgrades ended in a timeout of 90 s for a validator with an empty disk | The tester had limited `history.max_bytes_per_second` to 1% of its default or less. One waited for `/readyz`, which was rightly `restoring the archive`. The other still advanced, by a second state sync |
| Of 28 earlier scripts on history, core and storage, 25 passed on c7610744 | Two are [obsolete in version 4](tester-scripts.md#protocol-version-4). KB35's needs 247 s and was given 240; it had shown no bug until then |

## Changed tests

| Test | Verdict |
|---|---|
| `memory.rs`, the flood | It was weaker, because it turned central leaders off. The old form failed with them: the pool's peak rose from 11,588 to 29,001 bytes. Over 16 minutes that peak recurs at 32 to 34 kB and does not grow. As strict now, with a second test of the default |
| `flow_control.rs`, the window's growth | It was weaker, because it asserted only the connection's cap. As strict now |
| The benchmarks' idle start | The limits are equal. Two added rows restore the even draw, and two attack central leaders |
| `history_holders.rs` | A looser precondition: one of four successors may hold all slots. That is below `f + 1`, and the mutation must still be caught |
| `mutations.rs`, the reservation | As strict: still eight attempts, and each now ends with a full recovery. The old form no longer caught the mutation |
| `mutations.rs`, two rollbacks | Slightly looser: either of two safety invariants counts |
| `reconfiguration.rs`, the fault margin | Easier, and right: the change needs all four new validators, so none may be down before it |
| `legacy_versions.rs` | Easier, and right: it upgrades after all have finalized version 2, as the upgrade steps require |
| `id_model.rs`, and the checker's ledger | Stricter for post-dated ids. A `#MI` with a conflict migrates, as the encodings state |
| The mock `leader-only-origin` | As strict: it follows the leader that really proposes |
| `migration.rs`, `lookups.rs`, `post_dated_ids.rs`, KB412's test, `flow_states.rs`, `upgrade.rs` | Stricter |
| `silence.rs` | **Looser** than its first version of the same day: a large bank's longest wait may be 1,350 ms instead of 1,100, the cost of deferred resends, and the unconfirmed case bounds the move instead of the latency |
| `catch_up.rs` | Stricter for the catch-up, in eight seeds, and as strict for the event. The slow validator's load rose by half |
| The gateway's halt | **Narrower:** `PDNG` is required only after a first payment of the date, and 503 before. Both mean that nothing is proved. The quota's test is as strict, since the marker is the seventh id |
| `known_misses.tsv` | **Loosened.** New: a flood of repeats (14,224 and 7,484 ms, KB450), `region-outage`'s stall (632) and `asynchrony`'s CPU. Worse: `max-faults --uneven` (940 to 1,048, and 1,307 to 1,441), one `unavailable-block` (1,655 to 2,016), and four figures by up to 5%. The others are better or gone |
| The row Floods of the promises | **Loosened** for KB450 |

The other changes follow renamed interfaces.

## Not covered

Byzantine validators, and therefore a proposal with forged transfers, which only the simulator has. Also more than ten validators, over 20,000 transfers a second, power loss, S3, wrong clocks,
a state sync under 0.4.0 whose scan is unfinished at the switch (KB405's stated limit), and the gateway, which has [its own check](settlement-check.md).
