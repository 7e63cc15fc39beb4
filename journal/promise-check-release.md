# Promise check of release 0.5.0

A model tester that wrote none of the code checked the brief and the [promises](../docs/promises.md) on release builds. No run lost a confirmed transfer, paid twice, forked or gave a wrong answer.
Local runs shared a busy machine and one disk, so no latency here is a benchmark.

## Promises and their checks

| Promise | Checked by |
|---|---|
| P1 to P6, F1; receipts, refusals, overload, lookups, statements, streams, accepted transfers, restarts, signing floors | The [checker](../docs/checker.md), with added resends of paid transfers of any age (unchanged, edited or with a new deadline), large lookups, and transfers that are never resent |
| Dated and permanent ids, cancels, final answers; caps, cycles and certified accounts, which are the positions | The checker, which also acted as the agent |
| What the Rust client tells a bank; failover | A separate parser of `delmora load`'s records and of the blocks. Each confirmed transfer is applied once, in its receipt's slot and block, and none that was `expired`, `conflict` or `limit_exceeded` is applied |
| One chain | A digest of every block's bytes from each validator and observer; locally also `verify --replay` of their directories |
| P2's durable copies | The checker's reader of the archive and the WAL, on every machine between a power loss and the restart |
| Observers serve only the chain, and never call a final transfer `unknown` | Two observers, one behind the other, with lookups right after a validator's receipt |
| Gateways: `ACSC` and `RJCT` are true and final, and feeds, camt.054 and camt.053 have each payment once | Two members with two gateways each. Their payments, returns, edits, invalid copies, cancels and inquiries raced |
| A key pays exactly from its rotation until its retirement, and neither fails a transfer of a valid key | Requests that mixed both keys, singly and in bundles. On the candidate, the two largest banks also retired their old keys under the load |
| A voting key approves nothing once its validator has a governance key | Changes that all voting keys signed, or one of them beside too few governance keys. The same request with governance keys was executed |
| A validator that catches up serves only finalized summaries | Requests during each restart, compared with the chain |

Every planted violation was reported: a lost transfer, a second payment, a fork, a receipt of another block and too few durable copies, all five also in the data of both runs on 100 machines; another transfer's receipt, a false `conflict`, an observer's `unknown`, and an `ACSC` without a payment.
None was planted for the last three rows.

## Power loss of 100 machines

200 banks sent transfers with resends, lookups and conflicts. All validators lost power, which dropped their unsynced writes. Their runtime records were deleted, as by a reboot. f473403f is the release candidate.

| | c450565b | f473403f |
|---|---|---|
| Load | 16,000 a second for 55 s, single signatures, permanent ids | 50,000 a second for 45 s, bundles, dated ids |
| Power losses | Two, 22 s apart | One |
| Confirmed transfers, each applied once | 880,436 | 2,251,819 |
| Unfinished or expired | 0 | 0 |
| Validators that served the same blocks; that set a signing floor | 100; 0 | 100; 0 |
| Copies of each of the last six shown blocks before any restart, of which 34 are required | 100 | 100 |
| The checker's `pending` transfers: decided by a block; excused, because their validator was not live until their deadline | 1,622; 22 | 1,587; 14 |
| Halts | 12.0 and 15.8 s | 16.5 s |
| The load machines' p99 | 16.2 to 17.2 s | 18.2 to 20.5 s |
| From the power loss to the median start, with the procedure's delay and its reading of the disk | About 4 s | 9 s |
| From there to the last start | 6 and 10 s | 6 s |

After a boot of all, signing needs an answer from every validator, so the slowest machine decides. Blocks followed it within 2 s.

## Runs on one machine

Each had two observers and four gateways, which were killed, paused, cut off and emptied every few seconds. Meanwhile validators were killed, stopped, paused, cut off in one or both directions and emptied, `f + 1` were paused, and all were killed at once, in a seeded order that a short run does not complete.
*Peak* is 100,000 bundled transfers a second for 66 s, with three bursts of 300,000 for 5 s, on four validators. cf15666b adds only changes of a command and of the status page to the candidate.

| Run | Commit | Applied | Gateway answers | Banks' transfers without a result | Violations |
|---|---|---|---|---|---|
| Peak | 42b7e954 | 9,604,703 | 20,178 | 0 | 0 |
| Caps that refuse, deadlines of 6 s | 42b7e954 | 646,182 | 35,887 | 0; 41,241 expired | 0 |
| Seven validators, single signatures | 42b7e954 | 289,938 | 49,730 | 0 | 0 |
| Peak, deadlines of 4 s | Shortly before c450565b | 3,261,775 | 17,005 | 6.3 million (KB470) | 0 |
| Caps, key changes | c450565b | 675,503 | 45,317 | 0 | 0 |
| Peak, key changes | f473403f | 9,612,958 | 26,604 | 0 | 0 |
| Peak, deadlines of 4 s, key changes | f473403f | 9,514,988 | 26,599 | 0; 93,003 expired | 0 |
| Seven validators, key changes | f473403f | 297,269 | 46,520 | 0 | 0 |
| Caps that refuse, key changes | f473403f | 695,081 | 44,745 | 0 | 0 |
| Peak, key changes | cf15666b | 9,607,627 | 24,880 | 0 | 0 |

No process exited by itself. At the peak no validator's last process exceeded 1.3 GB. Five further runs had no violation either: a first try, a measurement of restarts, two rehearsals of the power loss, and one whose rotation the tester had signed wrongly. One was aborted for a wrong config of the tester.

## Findings

| Finding | State |
|---|---|
| After a halt of 10 s at 100,000 a second, with deadlines of 4 s and banks that resend, goodput did not return: 29,000 a second over the run. Without resends and lookups it returned in 2 s | [KB470](bugs/kb470-expired-backlog-starves-new-transfers.md), partly fixed. In one run on f473403f, transfers stopped expiring about 4 s after the halt, the run finalized 74,500 a second, and all 809,514 expiries were proved |
| A restart just after a burst took 6 to 14 s, also after SIGTERM, so a kill of all halted the chain for 15 s | Fixed: recovery read the index once for each transfer of the WAL. The slowest start on f473403f took 2.9 s |
| The `change_hash` that `configuration propose` prints is not the signed `change_hash` of the encodings. It also covers the configuration's proofs | By design, but the two share a name. An approval file has the signed one |

These were no violations:

- Up to 103 `pending` transfers of an old key were dropped in a run, as documented. They were accepted at most 3 s before the retirement, and the two runs with over three had a cut or a kill of validators in those 3 s.
- A few `pending` transfers were lost with an emptied validator's disk, and some that got `overloaded` were applied, which that status allows.
- In the first peak run, about 3,000 conflicting bodies had no answer 35 s after the load. Their clients have one endpoint, and shared it with 11 million resends and one API budget. On f473403f all 9,661 were answered.
- One peak run on f473403f had 2.2 s between two blocks after its faults had ended. It was not traced.

The check missed the stall at a key's retirement (KB480), which [the user test](release-user-test.md) found: it needs a large backlog of single signatures, and the peak here had bundles.

## Changed tests and promises since 42b7e954

| Change | Verdict |
|---|---|
| `a_penalty_changes_no_credit` | **Weaker, by design:** a penalty now caps an origin's credit, also an honest one's. Its two successors pin the cap exactly, and that an origin within its credit never counts as flooding |
| The credit beside penalized origins, 1.9 times the former; the credit's floor and the pool's late execution | As strict: still exact values, on both sides of each threshold |
| `state_sync.rs` waits for the restored archive | As strict. The old form assumed a time that nothing promises; the wait has a timeout, and the replay is unchanged |
| `stored_data.rs` resumes until all are ready, and deletes `wal/origin` | Stricter. Only the new sample has that file |
| `ledger-v4.tar.gz` is regenerated | Allowed, since version 4 was unreleased. No released sample changed |
| The status page's halt, the record samples, the node's samples, the fuzz targets, the new target cases | Stricter |
| Python's refused cancellation is `INDETERMINATE`; `overload.rs` tests lagging leaders, and no longer views | These tests were new in this release, and follow rules that were corrected or removed. The first now also checks the reason |
| `seeds.rs` | It exempted a new event for a few commits, and is as strict again |
| `known_misses.tsv` | **Loosened.** Worse: `bench-sync` (2,750 to 3,130 ms), `leader-only-origin` (1,625 to 1,718), `uneven` (635 to 667), `max-faults --uneven` (1,048 to 1,057, and 1,441 to 1,496) and `saturation`'s goodput (88.07 to 86.96%). New, all of new cases: a flood after a halt (21,122 against 14,000), `peak-uneven` (5,728 against 2,000) and a change of the set with slow CPUs (845 against 600). KB450's two former rows are gone, and five are slightly better. No limit changed |
| The promise Stolen keys | **Narrower:** a rotation leaves the old key valid until its retirement. A revocation is as before |
| The promise Floods | Stricter: only a flood after a stall is excepted |
| The rest of `promises.md` | Each promise has its former words. The tables of which test checks what are gone, as is a row that repeated P5 |
| The API while catching up, and for expired transfers | **Looser:** it serves finalized summaries before the rejoin, and expired transfers can get `overloaded` |

The other changes follow moved or renamed code.

## Not covered

Byzantine validators, wrong clocks, cold stores, damaged files, upgrades, changes of the validator set, quotas, access rules, the commands and the Python client, and F2 and F3. Local runs had no TLS and no delays, so all banks shared one API budget.
The peak ran only on four validators, and its audit followed one more restart. The power loss keeps direct writes, so it cannot show a missing fsync in the WAL or the archive. Each run was made once.
