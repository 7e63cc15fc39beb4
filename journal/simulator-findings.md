# Bugs that the simulator found

None forked the chain or lost a block. Each has a test in `crates/simulator/tests/simulator/regressions.rs`.

| Symptom | Cause | Fix |
|---|---|---|
| An accepted transfer was never sealed | Every poll came later than the seal margin, so the origin skipped to the next slot each time | Seal even when late |
| A restarted origin never finalized a certified slot | It rebuilt the very batch that the block was fetching. The batch became valid without a verification result, so nothing rechecked the slot | Recheck the slots that pin a batch when it is sealed |
| A coin view stalled with exactly one quorum | Samples of clocks that were wrong at different times added up to a wrong median, and a proposer stamped its block an hour ahead | Expire clock samples, and bound the timestamp |
| An accepted transfer was never sealed, in 2 of 66,000 seeds | Twins reported two clocks, which split the honest medians. Every slot was finalized before the slowest origin's seal time, and its target moved on | Seal at once when the scheduled target is finalized |
| A coin view stalled for an hour (seed 20660), or a block stamped an hour ahead was finalized (593474, 596789) | One clock stepped while the previous stepped clock's sample was still fresh, so two of four samples moved the median. Expiry had only narrowed this to 1 s | A correction over 1 s needs `2f + 1` samples |
| A coin view stalled for an hour (309001, 550690) | A validator with a wrong clock proposed before it had a median. After a power loss, a peer's echo of the old monotonic clock delays the first sample beyond the rejoin | Until then, stamp no later than `2f` peers' statuses. Waiting for a median would make liveness depend on timing; stamping `start(s)` would apply long-expired transfers after an outage |

The first long campaign, on `526a84e`, had 14 failures in 720,000 seeds: five from the two clock bugs and nine with the symptom of the missed seal. All 14 pass with the fixes. A set of 400 seeds, as in CI, would almost never meet one.

## Slow or unfair leader views

- **Censorship by Byzantine leaders (seed 2202532).** With deadlines capped at 60 ms, honest leaders never got a lock and a twin's empty block won every slot. Coin views give honest proposers a share, but only a slot without a lock reaches a fresh
  choice. Options: refuse a block that omits an overdue batch, or skip backup views while one is held. A Byzantine origin could then spoil honest views by giving a batch to only some, and a leader could fill its block with replays. Neither was built. The fix in `agreement/chain_quality.rs` leaves the leader views when too few proposers win, and the seed passes with it.
- **Not fixed: deadlines grow to their cap (1105985, 2087003, 2143976).** If one honest validator's cap is below the round trip and the Byzantine ones stay responsive without voting, every leader view fails, and each failure counts as a slow view. A window then
  takes up to 26 s. Nothing is starved, so the check changed (below). Taking the time to the prepare certificate as the sample would help only when that certificate forms.

## Cost of a seed

The profile is flat: no function has more than 6%. Fat LTO gained 5%, a larger glibc thread cache nothing, and profile-guided optimization nothing measurable on a busy machine. Preloading mimalloc gained 16% at 40 validators in one comparison.

## Test problems

Two test problems, neither a bug in the core:

- After early timeouts were limited to the current view (`fault-recovery.md`), no seed reached the mutation "a view timed out before it was entered stays open". The
  mutation now keeps any view open that was timed out before its deadline, which is what early timeouts are now.
- Three runtime tests waited for `delmora_ready 1` in `/metrics`, which also matches the help line "delmora_ready 1 while /readyz succeeds". They went on too early. They now match the sample.

## Second reading of the test changes

| Change | Verdict |
|---|---|
| `delmora_ready 1` matches the sample | Stricter than before |
| The early timeout mutation | Weaker: a view can still be timed out before it is entered, by joining `f + 1` timeouts, and nothing tested that rule any more. The old mutation is back as `ForgetTimeoutsOnEntry`, with a directed schedule |
| The progress timeout restarted with each resolved transfer | Weaker: it allowed 180 s per transfer instead of 180 s in all. The single timeout is back; in 66,000 seeds no backlog exceeded it |
| The transfer timeout is extended while loaded blocks drain the backlog | The fixed timeout was wrong: four seeds finalized a window every 17 to 26 s and starved nothing. The extension was weaker than they need: one loaded block allowed 32 slots of 180 s each, and a chain on schedule could go on with one loaded block in 32. Now such a block allows 180 s in all, and no extension passes 180 slots. The four seeds pass |
| The instance bound counts restored slots from the WAL instead of from signatures | As strict in steady state, where both equal the window. It is wider only after a restart, by slots that the same check had already admitted, and narrower after a lost WAL |

## Seeds that took over 15 minutes

Seeds 10061 and 10623 at 100 validators decide their slots in coin views, with 33 Byzantine validators and no local delay, so nearly every message is a step and an fsync of its own. A trace of 10623 showed steady progress, 107 slots in 15 minutes.
Three costs grew with the run or the network: a WAL sync scanned all segments, of which 10061 has one for each kilobyte (27% of one profile); each message of a coin view rescanned all its candidates and certificates; and each step measured the whole pool.
All three are removed. Both seeds now draw other misbehaviors, so their times are not comparable.

## A false absence, a permanent halt and an oversized block in 0.2.0

A review by a model that did not write the code found these. No invariant covered the first and the last.

| Fault | Cause | Options | Choice |
|---|---|---|---|
| A repaired index attested the absence of applied transfers | The index split a gap at its last flush, and the core fetched by the ledger's time, up to 256 slots later | Keep the difference as a history gap; fetch from the index's time | The index states the time, and closes no gap that the lists do not cover. It costs at most 256 more lists, and the history is whole at once |
| A bootstrap peer's proposal was dropped and never requested | Its role changed on the same link | Record that drop; reset on each change of role or set; ask again on a timer | The last two. The timer covers drops that nobody has found yet |
| No peer could serve a block of repeats | The limit was an estimate | One constant for the largest configuration, 35 MB; a function of the configuration | The function: `f` peers can each make a validator buffer one message a lane |

- The first reset on a change of role asked only for the validator's own window, as a link reset does. A directed schedule still halted: the peer's slot was above that window, and the peer knew of no loss. It now asks for all open slots.
- The timer would hide every other defect of R5, such as the mutation `SkipEntryForwarding`. Three seeds of five and all mutation schedules therefore run without it.
- The timer asks for one slot and only while a quorum is reachable, so a halt without a quorum sends nothing more.
- Auditing every applied transfer after every step of the index takes quadratic time. The audit is complete whenever a gap changes, and otherwise covers 16 transfers a step.
- The limit on a line of an export assumed 8 bytes of JSON for each byte of a block. A bundled body of 47 bytes takes over 1,000.

## Two defects of the simulator itself

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 84000094, `--validators 7 --real-crypto` | A panic | The sample attacker signed with a genesis coin share, which a joining validator lacks | It uses its generated share |
| 80000161, `--validators 100` | A checkpoint with the right hash, but 34 of the 43 required signers | Large networks share the first recipient's ingress result. A node 60 slots behind so received votes of a set that it did not know, which its own ingress refuses | A result is shared only for the recipient's open slots |

## The campaign of release 0.3.0

24,250 new seeds of `c031f8b` all finished, 1,000 of them at 100 or more validators, of which 30 had changes. A third of the others had 8 or more validators. Two failed, both through the simulator:

| Seed | Report | Cause | Fix |
|---|---|---|---|
| 84000094 | A panic in `find_index` | A Byzantine mock's own panic | `f76099d` |
| 80000161 | A checkpoint contradicted the chain | Large networks share ingress results, so a laggard got votes of a later set that its own ingress refuses, and combined them by the earlier set's threshold | `8a9556c` |

On `c26335b`, none of 8,800 further seeds failed, 800 of them with changes.

## The campaign of release 0.5.0

All on `f473403f`, the last change to the core. No seed failed, and no invariant.

| Run | Seeds, or result |
|---|---|
| The default sizes | 10,000 from 95200000 |
| `--changes` | 500 from 95600000 |
| `--validators 4 --real-crypto` | 100 from 95500000 |
| `--validators 31` | 100 from 95400000 |
| `--validators 100` | 18 from 95300000 |
| `adversary` | 0.756 of the full coin views decide; the bound is 0.667 |
| `bench healthy --validators 400 --duration-s 3 --even-leaders` | p50 436 ms, p99 595 |
| `check-targets` | 22 of 163 limits are missed, all of them known |
| `soak` | **Not completed:** stopped after 15 minutes on a shared machine, and 40,000 slots after 130 s. Only the test of 8,000 slots passed |

Two campaigns from 95000000 and 95100000 were stopped unfinished when the core changed. The models passed all 36 searches; they have not changed since.

These known misses got worse, and their rows were raised. None was bisected.

| Case | Before | Now |
|---|---|---|
| `bench-sync`: at the tip, ms. Relays now skip a peer whose last status was beyond the window, which may be the cause | 2,750 | 3,130 |
| `leader-only-origin` with silent relays and abstainers: settled p99 | 1,625 | 1,718 |
| `uneven`: p99 | 635 | 667 |
| `max-faults --uneven`: p99; maximum | 1,048; 1,441 | 1,057; 1,496 |
| `saturation`: goodput, % of its peak | 88.07 | 86.96 |
