# KB24: a change takes effect with no fault margin

Known from the documents' caveats. A model tester showed both forms on release 0.3.1.

**Protocol version: fixed.** Validators admitted a switch once a quorum implemented the version. The others then stopped, `submit` exited with 0, and one more failure halted the chain.
They now admit it only if all report the version ([KB285](kb285-old-release-diverges-at-the-switch.md)). `a_version_switch_must_leave_a_fault_margin` shows it. The cost is that all validators must be running for a switch.

**Validator set: fixed in version 4**, as the last section describes. Before it, a new set takes over once a quorum of it has reviewed the key generation, also if its other `f` validators were never started. `submit` then exits with 3 and names them.

Options that were not taken:

- More reviews before the key counts: that changes execution, and so needs a new protocol version.
- Withholding reviews until more than a quorum runs: `f` faulty validators of the new set could then block every change, including the removal of a stolen key. The simulator requires changes to complete under `f` faults.
- Withholding them for a limited time: the same takeover happens later.
- A check before `submit`: a joining validator cannot connect until the change lists its key.

**Why no rule of the validators fixes it.** Take a new set of four, of which one sends nothing. In one run it was never started, and in another it is the set's one permitted fault.
Every other validator receives the same messages in both. The change must complete in the second run, so it completes in the first, without a margin.
Waiting only while the old set has a margin does not separate the runs either: a validator with a stolen key responds like an honest one.
Only the approvers know which they prefer, and a signed field for that needs a new protocol version.

**A trial that waits only for joining validators.** It withheld dealings and reviews while `f` of the new set were silent and one of those was joining, so that the removal of a stolen key alone is never blocked.
The test above then passed, and three of the other 14 simulator tests that ran violated liveness: `an_empty_disk_follows_an_upgrade_and_a_new_set_by_state_sync`, seed 24 of `random_changes_complete_under_random_faults` and seed 297 of the random seeds.
Each requires that a change completes under `f` faults. The trial was dropped: it trades a halt after `f + 1` faults, which is outside the fault model, for a blocked change inside it.
It would also miss a joining validator that stops in the `W` slots between its review and the takeover.

## The signed margin

The argument above leaves one party that can decide: the approvers. The operation `require_fault_margin` raises the reviews that determine the key from a quorum to a quorum and that many more,
and participants send reviews only while as many respond. Until then the old set continues. If absent or faulty validators block the change, the approvers replace it by one with a lower margin.

| Question | Choice and reason |
|---|---|
| A rule for every change, or an operation | An operation, which `propose` adds by default. A change without it completes under `f` faults as before, so programs that build changes keep their behavior, and the simulator's liveness checks are unchanged |
| The default | Half of `f`, rounded up. A margin of 1 is no margin among 100, and all of `f` would let one validator block every change |
| The encoding | A third tag of the optional key generation, so that states of version 3 keep their hashes |

- **Tests.** `a_set_with_a_fault_margin_waits_until_its_successor_has_one` was the expected failure; its change now has the operation, and it also requires the takeover once the last validator runs.
  `a_key_generation_needs_a_quorum_and_the_fault_margin` covers execution, and `a_validator_that_missed_the_replacement_of_its_peers_asks_for_bootstrap_peers` the default of `propose`.
  Three scenarios that need a takeover without a margin now pass `--fault-margin 0`.
- **Cost.** With a region of four down, a change with the default waits for it. In a set of four, it needs all four.
- **Limit.** Validators can still stop in the `W` slots between the key generation and the takeover. `submit` then names them.

## After release 0.5.0

In protocol version 3, `propose` gave a change of the set no margin and said nothing. It now refuses a set that tolerates a fault, unless `--fault-margin 0` waives the margin, and advises the switch to version 4.
The test is `a_change_of_the_set_in_version_3_must_waive_its_fault_margin`, and the cost is that option in a script for version 3.

The last `W` slots stay open. The takeover is scheduled in the state, and the slots from it on are already being proposed under the new set, so no later block can cancel it. A later check would only move the same window.
`a_set_that_loses_its_margin_after_the_key_generation_does_not_take_over` is expected to fail.
