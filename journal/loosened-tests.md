# Loosened tests and promises of release 0.5.0

A model that had changed none of them compared each with its stricter form, and ran that form where one exists. [test-audit.md](test-audit.md) has the earlier releases.
Figures are from the tests' own seeds, on simulated time. *Open* means that the strict form fails, and is now an expected failure.

## Verdicts

| Id | Change | Today | Verdict |
|---|---|---|---|
| KB571 | A used id stops its file | Promised again, for the ids that lookups find. The rest is KB45's expected failure | Restored |
| KB572 | Expected failures became limits | KB42 and KB44 had theirs again. Those of KB115, KB296 and KB298 are back, and KB10 has two | Restored |
| KB573 | An outage ends without an operator | That promise admitted wrong clocks ([KB21](bugs/kb21-clock-step-at-restart.md)) and forks from snapshots (KB31), which look like an outage. P4 and F3 have their words of 0.4.0, and notes that state what that release did too | Weaker, for safety |
| KB574 | The exception in "Floods" | KB450 is a known miss, 21,122 against 14,000 ms | Open |
| KB575 | Known misses | Each is an expected failure: a change in either direction is reported. The margin of 30% is twice the spread between schedules. An infinite record cannot detect a worsening, so the row of KB14 guards only against a new pass. The six worse figures were not bisected | Still weaker |
| KB576 | The main job runs 20 s | KB536. It depends on the disk, so only the benchmark shows it | Open, without a test |
| KB577 | A rotated key pays until its retirement | A revocation is as before, and a rotation is another operation | As strict |
| | An invalid revocation file | Its signed lists apply again ([KB22](bugs/kb22-invalid-lists-keys-and-handshakes.md)) | Restored |
| KB578 | `overloaded` for expired transfers; summaries before the rejoin | The former decides nothing and is KB470's fix. The latter are finalized, so P3 holds | No promise is weaker |
| KB579 | A penalty caps the credit | The old test asserts the absence of the rule that limits floods. Its successor pins exact values, and the harm to an honest origin is KB542's expected failure | As strict for the new rule |
| KB580 | A large bank's failover, 1,100 ms | 1,305 | Open |
| | A backlog after a halt, 26 s | 26.5 | Open |
| | A saturated validator in a fast chain, with no move or resend | 3 moves and 403 resubmissions | Open |
| KB581 | The gateway answers 503 in a halt before a date's first payment | It has sent no payment, since it pays only after the date's marker. `PDNG` would claim a payment in progress | The old form was wrong |
| KB582 | Two rollback mutations accept either invariant | Both violate `Agreement` | Restored |
| | One successor may hold all slots | None does | Restored |
| | The set-ups of the fault margin, legacy versions and removed validators | Each excludes a schedule outside its promise. The first has KB24's expected failure beside it. They were read in the journal and not rerun | As strict |
| KB583 | Cut files | The exception went with [KB11](bugs/kb11-cut-amount-and-future-date.md) | Restored |
| | A step of 3,601 s | The rule is "over an hour". Up to an hour is KB21's expected failure | As strict |
| | OpenSSL accepts what three keys of one name make the server refuse | Seed 0 shows it | Open |
| KB584 | A backup's timestamp decides whether a leader is passed over | It is a rule of version 4's execution, and the test pins both sides of its threshold. It affects only latency | Weaker, by design |
| KB585 | A cut-off region's failover, 1,350 ms | 1,521 | Open |
| | One live endpoint of ten, 10 s | 7,305 ms. The limit is now 8 s; the first one was never committed | Stricter |
| | Two flood rates | Each limit is computed from its lane's rate (D8) and the measured size | As strict |
| | KB200's test: every transfer within four slots | Two of eight seeds take six | Open |
| KB586 | Missing expected failures | KB490 is fixed and tested. KB470 and KB480 are in the known issues | See those |
| | Ignored tests | `.ci/run` builds both earlier releases, installs the S3 server and passes `--run-ignored all` | As strict |

The two restored forms of KB582 depend on their schedule. If a change of timing fails one, the schedule needs a step that forces the case.

## The wait for an eviction

Commit 19a5091f made `a_second_disk_replacement_is_urgent_until_a_quorum_holds_the_chain` wait until all four validators have evicted a segment. **It is as strict.** The seed, the limits and the assertions are unchanged, and the wait has a timeout.
Before it, `last_cold_slot` is 128, 128, 0 and 192. So validator 2 has the whole chain on its disk, and the old form required that it not count as a holder, which is false.

## Untraced leads

| Id | Finding |
|---|---|
| KB25 | A copy of the script that keeps the submission's answers ran 80 times, eight at once on three cores, 32 of them beside 14 busy loops. All 80,000 transfers were `pending` in both the answer and the lookup. The one failure with a record had been `overloaded`. `restored_transfers_are_pending_and_charged_even_without_an_index` now also requires that only the `overloaded` transfer is `unknown` |
| KB440 | `only_the_old_blocks_of_an_observer_are_read_in_the_background` pins the priority. The old one was not run again at the peak |
| KB558 | [Settled](bugs/kb558-interrupted-follower.md) by a test that raises in every frame of the package |
| KB562 | Rule L6 skips those leaders; see below |
| KB567 | `test_the_runtime_runs_no_task_during_a_fork` starts a read between the pause and the fork. It fails without the pause |

**KB562** in the simulator: seven validators for 60 s, seeds 1 to 4. Loss is a delay of 70 to 280 ms for 3% of the messages, and the CPU limit pauses two validators for 70 of each 100 ms.

| Faults | Slots in backup views, of 240 | Timeouts at a deadline | Of a suspect (L6) | Of an unreachable or slow leader (L4) |
|---|---|---|---|---|
| Pauses | 0, 0, 0, 0 | 0 | 0 | 0 |
| Loss | 31, 22, 22, 0 | 23 to 32 | 217, 147, 147, 0 | 1 to 5 |
| Both | 34, 0, 43, 34 | 34 to 66 | 198, 0, 268, 242 | 0 or 1 |

A view that misses its deadline makes its honest leader a suspect for up to 2,400 slots. By the code, only a success clears it, which a skipped leader cannot have. With `f = 2` that is up to two sevenths of the slots, which fits the measured 24%.

## Tests on a loaded machine

**KB96** did not recur. `valid_floods_are_limited_and_stall_nobody` passed nine of nine runs on three cores: alone, beside 9 and 24 busy loops, and six at once beside six, where [it had failed](bugs/kb96-tests-that-fail-by-chance.md) 11 of 12.
Its busiest threads took 11 to 15 s of CPU time in 53 to 75 s, and waited up to 24 times as long as they ran. Why it no longer fails was not traced.

The 266 tests of the command, the node and the network ran once, 14 at a time on three cores. None failed by chance. One needed the binary of release 0.4.0 without being marked as ignored, and now is.
The 651 tests of the API, the banking commands and the client's sockets passed in the same way.
