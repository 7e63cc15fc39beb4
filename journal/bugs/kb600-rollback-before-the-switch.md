# KB600: a rollback just before version 4 forked the chain hash

- **Found by** two model testers of 0.5.0, one following the manual's rollback and one reading the execution.
- **Showed as** two chain hashes for one block in the last 64 slots of version 3. One rolled-back validator exited at every later start; two of four halted the chain.
- **Cause.** 0.5.0 selects two rules by the scheduled version instead of the one in force: skipped leaders keep their turns, and an address can change twice. 0.4.0 has neither.
- **Fix.** Chains that 0.5.0 switched need its rules, so they stay, and `SwitchRules` names them. Rule G9 has three parts:
  1. From the execution of the switch, the WAL has a reservation of slot 0. Release 0.4.0 cannot decode it, and 0.5.0 skips it, so a rollback to 0.5.0 still works.
  2. A start within two windows of that execution replays from the last statement file to the anchored slot, executes the later slots again, and replaces the records and the state that differ.
     The catalog is written last. The index gets the new link, or it would count as foreign and be rebuilt.
  3. In the first two windows of version 4, a full coin view releases its coin after 10 s. A validator that has proposed with a wrong anchor must repeat that proposal, so the view could not end if the quorum needed it.
- **Why the first part is not enough.** A validator that is stopped before the switch has no such record, and a faulty proposer can include an approved switch while one still runs 0.4.0.
- **Options that were dropped.**
  - A higher version in `identity.json` also keeps 0.5.0 out.
  - Rewinding the archive and replaying from the WAL loses blocks: the WAL has pruned them, and in a halt all validators would rewind.
  - A state sync needs a quorum with the right state, which a halted chain lacks.
  - The coin's deadline only for a validator whose own proposal has a wrong anchor: with one such validator and one absent, fewer than `f + 1` shares are released.
- **Tests.** `a_start_corrects_the_slots_of_release_0_4_0_despite_a_power_loss` (300 seeds of rollback windows and crash points), `the_chain_hashes_of_release_0_5_0_at_the_switch_are_unchanged`,
  and with the released binaries `release_0_4_0_does_not_start_once_the_switch_is_executed` and `a_chain_resumes_that_a_rollback_from_release_0_5_0_has_halted`.
- **Cost.** A start in those 32 s replays up to 128 blocks. In 128 slots, liveness in a full coin view assumes delays under 10 s, as after an override. Replacing a damaged record takes one more fsync.
- **Audits of such a chain.** If a whole quorum ran 0.4.0 through the same slots and then 0.5.0, its hashes are anchored. `verify --replay` refused that chain, and so did `verify` if an address had changed twice.
  Both now accept the rules of 0.4.0 for a block whose stated hash the other rules contradict. The outcomes are still recomputed. Test: `a_replay_accepts_the_switch_of_a_quorum_that_ran_release_0_4_0`.
- **What remains.** A validator that has state-synced within that window has no earlier state, and is not corrected. The state that it installed is stored nowhere, and the wrong leader schedule does not determine the right one.
  It exits with the conflict, and its runbook applies. `a_start_corrects_a_slot_that_release_0_4_0_has_executed_after_a_state_sync` is expected to fail.
