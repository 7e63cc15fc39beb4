# KB285: a validator of release 0.2.0 diverges during the switch to version 3

**Found by** a model tester.

**How it showed.** One of seven validators still ran 0.2.0 when the switch was admitted. It stored another `chain_hash` for 60 of the 64 slots before version 3, and every later release then refused its directory.

**Cause.** Slot `s` commits to the leaders of slot `s + W`, which are drawn by the version of that later slot. So version 3's rule enters the hashes of the last `W + 1` slots of version 2, which 0.2.0 executes with its own rule.

**Options.** Drawing those leaders by the old rule changes hashes that 0.3.1 has already stored. Repairing the directory means rewriting finalized blocks, and leaves the wrong hashes that were already served.

**Fix.** Validators admit the switch only if all report the version. Admission is no input of execution, so this cannot fork or halt a chain.

**Test.** `a_version_switch_needs_the_report_of_every_validator`. The tester's script now ends at `propose`, which refuses the switch.

**Cost.** One absent or faulty validator blocks the switch until it returns or is removed, which needs only a quorum. Payments and other changes continue.

## KB295, open: a rollback after the admission

A validator that is restarted with 0.2.0 before it has executed those slots diverges in the same way, and so does one that a validator of 0.3.1 left out when it admitted the switch.
`f + 1` of them compute the same wrong hashes, and [sign checkpoints that the chain lacks](kb295-rollback-during-a-switch.md). Its blocks and outcomes are the real ones, and only the leaders differ.
No rule of this release runs in those processes, and a rollback to 0.2.0 must work until the switch, also for a directory that has not seen it yet. The runbook forbids that rollback.
The `should_panic` test `a_chain_hash_of_version_2_is_independent_of_the_leader_rule_of_version_3` shows the cause without running 0.2.0: once the switch is scheduled, a state with version 2's leaders no longer matches the commitment of a version 2 slot.
