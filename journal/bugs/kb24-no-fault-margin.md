# KB24: a change takes effect with no fault margin

Known from the documents' caveats. A model tester showed both forms on release 0.3.1.

**Protocol version: fixed.** Validators admitted a switch once a quorum implemented the version. The others then stopped, `submit` exited with 0, and one more failure halted the chain.
They now admit it only if all report the version ([KB285](kb285-old-release-diverges-at-the-switch.md)). `a_version_switch_must_leave_a_fault_margin` shows it. The cost is that all validators must be running for a switch.

**Validator set: open.** A new set takes over once a quorum of it has reviewed the key generation, also if its other `f` validators were never started. `submit` then exits with 3 and names them.
`a_set_with_a_fault_margin_waits_until_its_successor_has_one` is expected to fail.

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
