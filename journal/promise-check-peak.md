# Promise check after the work on the peak

A model tester that wrote none of the code checked the [promises](../docs/promises.md) on real processes, after the rewrite of the mempool, admission, failover, expiry proofs, execution,
the failure detector, catch-up and the cold store's uploads, and with net debit caps. All processes of a run shared four cores of a busy machine, so no latency here is a benchmark.

## Method

| Promise | Checked by |
|---|---|
| P1 to P6, receipts, refusals, ids, statements, accepted transfers, caps, cycles, signing floors | The [checker](../docs/checker.md): `record`, `audit`, `verify` |
| Each answer of the Rust client, through its Python binding, agrees with the chain; no id is used twice or after its deadline; every submission gets a definite answer | A separate script, which reads the blocks as JSON from all validators in turn and compares their chain hashes |
| An attempt that is reported `expired` is never paid, and no body used its id up to its deadline | The same script. A proxy counted the coverage certificates that the banks received |
| Upgrades and the rollback | Both, and the statements of all validators |

Each bank had two clients with different first validators. It sent UUIDv7 ids, dated from 6 s back to 3.5 s ahead, with deadlines of 0.4 to 7 s, in bundles and singly. The second client sent copies (10%), later deadlines (3%),
other amounts (2%), replays, lookups and racing cancels; a tenth of the expired attempts were renewed. A proxy cut peer links in one or both directions, and withheld API responses.

## Runs

| Run | Commit | Validators | Faults and load | Applied | `expired` answers | Coverage certificates |
|---|---|---|---|---|---|---|
| `fault_schedule.py overload` | About ea0dba08 | 7 | Its own | 190,784 | | |
| Mixed faults, caps | The same | 4 | Surges, kills, cuts, two halts, a restart in a halt, an unmarked backup, an empty disk, a kill of all, a file cold store | 330,146 | 12,500 | An older client |
| Upgrade | The same, and 0.4.0 | 4 | Below | 288,275 | 950 | An older client |
| Mixed faults | ea0dba08 | 7 | Also 24 pauses of 0.2 to 1.7 s, and a kill of each in a surge | 529,170 | 27,947 | Not counted |
| Expiries, caps | ea0dba08 | 4 | A lasting surge; withheld responses, kills, pauses, halts | 400,072 | 88,373 | 143 |
| 28,000 a second, caps | fc34870d | 4 | Three halts, kills, an empty disk; full blocks of 2 MB | 727,510 | 2,508 | 15 |
| 22,000 a second, caps | fc34870d | 4 | The same; four blocks of 3 to 5.5 MB, which execute in parallel | 304,460 | 7,455 | 47 |
| Mixed faults, caps | 67584c88 | 4 | Blocks of 100 kB | 282,934 | 24,960 | 114 |
| `fault_schedule.py full` | 67584c88 | 10 | Its own | 135,898 | | |
| Expiries, caps | 67584c88 | 4 | Blocks of 40 kB, so that most transfers expire | 51,878 | 303,997 | 872 |
| 6,000 large transfers a second, caps | 20b8c125 | 4 | Three halts, kills, an empty disk; 81 blocks of 3 to 16 MB | 221,729 | 1,890 | 22 |
| Upgrade | 20b8c125 and 0.4.0 | 4 | Below | 287,549 | 931 | |
| Mixed faults, caps | 7af909fd | 5 | Blocks of 100 kB | 277,924 | 17,212 | 175 |
| Expiries, caps | 7af909fd | 4 | Blocks of 40 kB | 113,094 | 299,655 | 863 |
| Upgrade | cffc83f4 and 0.4.0 | 4 | Below | 288,456 | 978 | |
| Mixed faults, caps | 4f69639a | 5 | Blocks of 100 kB | 318,295 | 17,688 | 183 |
| Expiries, caps | 4f69639a | 4 | Blocks of 40 kB | 97,789 | 314,326 | 695 |

The checker reported two violations, both of KB405: a lookup in the second upgrade, and a second payment in the third. No validator exited by itself, and every submission got a definite answer.

**The upgrade** ran under the load generator of 0.4.0, whose 225,000 transfers all finished in the first two runs; the third was not counted. While two validators ran each release, one was killed, one paused, one cut off, and the chain halted.
Two later went back to 0.4.0, after SIGTERM and after SIGKILL, and were upgraded again before the switch. With a window of 40 s, version 3 paid four UUIDv7s that were dated 160 to 215 s ahead (KB405).
After the switch, in their range, the command gave `already_finalized` for two. For the other two, raw requests got `unmigrated` from all validators, except once from the validator whose disk had been emptied 8 s earlier.

## Findings

| Finding | Cause | State |
|---|---|---|
| After a rollback, 0.4.0 served a complete response with 13 of a statement's 1,115 transfers | It read the statement index's new negated `count` as an empty run, and stopped at the bytes after it. Only the proof showed that | Fixed in 27ec8652, which restores the format; the statements then agreed, also under load. The upgrade test reads no statement after its rollback |
| After the switch, a lookup of a post-dated UUIDv7 that version 3 had paid was `unknown`, and after its range `expired` with a quorum's absence of the whole id | The fix of KB405 covered only admission. The checker samples lookups, and missed it in the first upgrade | Fixed in 8128a8e8: the same requests then gave `finalized` or `indeterminate`. 4f69639a adds the rule to the attesters |
| An honest validator admitted such an id again, so that slots 6 and 907 both paid it | It had skipped slot 6 by a state sync after a lost disk, and lacked the record of post-dated ids. Why it refused the id in the other two runs was not traced | Open, as KB405 |
| `devnet --max-block-bytes` had no effect | The flag is shared with `bench`, and `devnet` did not read it | Fixed in 88a760da. The second to sixth runs therefore had blocks of 2 MB |
| Against validators without flow headers, a saturated bank resubmits without the former bound | The retry budget is gone; see the tests below | Open, as KB412 |
| Live leaders are skipped under packet loss together with CPU limits | Not traced; see below | Reported |

The script's other reports were no violations:

- Lookups were `unknown` at a second validator for up to 114 ms after the block's timestamp. A read may lag.
- Two cancels gave `cancelled` for an id that a refusal had used. Such a cancel uses the retry's id, as documented. The script now requires a marker with a derived id in that slot.
- Lookups were `indeterminate`, with `the search timed out`, only in runs that saturated the four cores. Lookups and signature checks have a lower priority than the load generators beside them. In those runs a lookup took up to 47 s,
  and goodput fell to a third of the load once (KB15).

## Packet loss and CPU limits

Seven validators, new and old (44fde644) alternately. The testbed's proxy models loss as a delay, so `stall.rs` never sees it. The last three rows have real loss and a round trip of 70 ms, through a TUN device.

| Conditions | Slots in backup views, new | Old | p99 (ms), new | Old |
|---|---|---|---|---|
| `packet-loss`, 1,000 a second | 0, 0% | 18, 15% | 714, 724 | 705, 714 |
| `uneven` | 0, 0% | 14, 12% | 513, 519 | 519, 518 |
| 3% loss | 0% | 0% | 718 | 722 |
| 10% loss | 8% | 20% | 1,047 | 1,082 |
| 3% loss, and two validators stopped for 70 of each 100 ms | 8, 6, 24% | 1, 0, 0% | 836, 890, 839 | 818, 894, 814 |

No link was closed in any of them. In the last row no validator was found silent, so another rule skipped those leaders.

## Replaced tests

| Test | Verdict |
|---|---|
| `cpu_percent` for `slowdown` | As strict for throughput, and its stops are five times longer. It is milder for a message to an idle validator, as its journal entry says |
| The mutation tests of `identity` and `deduplication_window` | As strict: the same mutations and assertions, with added steps that provoke their cases |
| `failovers_past_saturation_resubmit_a_bounded_share` | **Weaker.** Its validators now send flow headers. In its old set-up, which is that of 0.4.0, it resubmits 13,082 transfers against its limit of 1,080 (9026c0ba). That set-up is now KB412's expected failure. All other failover tests that are not about the headers pass in both |
| The client's other overload tests | As strict: two are renamed, and two keep their old set-up |
| `a_bank_neither_moves_nor_resends_while_its_saturated_validator_shows_progress` | Narrower than its first version, of the same day: it needs a slow chain, and allows four resubmissions |
| The API's tests of the deadline estimate | Their mechanism is gone. The window's tests cover full blocks, a bounded queue, a halt, a load that the chain carries, and other members |
| `size_limits.rs` | As strict: the same bounds, at 64 MB |
| KB115, KB296, KB298 | **Not equivalent.** Three expected failures became documented limits. The tests of KB296 and KB298 now require a report instead of a refusal or an exit, and KB115's is deleted |
| KB24, KB91, KB270, KB272, KB299, KB405, KB411 | Stricter: each must now pass. KB405's also runs after the switch |
| `directory_client_fsyncs_its_uploads` | Replaced by a power loss that fails without either fsync, which is stricter. The simulated backend has its own copy of the call sequence, so it does not check the real backend's order of sync and rename |
| `/livez` in `certificates.rs` and `test_access.py` | As strict for the new rule: 403 without a certificate, no reason in `/readyz`, and the same alerts for foreign and expired certificates |
| `forged_history_is_rejected_if_the_first_source_is_random`, `caps_and_refused_ids_survive_a_state_sync` | As strict: still twelve recoveries that meet a forgery, and a delay that forces the state sync |
| `types/tests/leaders.rs` | As strict for version 3. **Weaker for version 4, by design:** a backup's timestamp now decides whether the leader before it is passed over, so a Byzantine backup chooses that bit. It affects only latency |
| `l4_one_timeout_is_joined_only_if_another_validator_is_down`, `l6_a_view_that_fails_while_the_chain_is_behind_makes_its_leader_a_suspect` | As strict: the first still requires exact counts, and none without a failure; the second changes only its set-up |
| The draw of removed validators in the simulator's `operators.rs` | Easier, and right: the reference setting and the promise of failover both assume that each bank keeps a live validator |
| `known_misses.tsv` at 7af909fd | **Loosened.** New: `unavailable-block` twice (1,728 and 1,655 ms against 1,500), the maximum of `max-faults` (1,307), `slow-disks` and `healthy`'s p50. Worse: `reconfiguration` 627 to 663, `uneven` 704 to 728, and five figures by up to 1.2%. The other rows are better or gone |

## Not covered

Byzantine validators, more than ten validators, power loss, S3, wrong clocks, blocks above 16 MB, and a rollback after statement files have moved to the cold store.
