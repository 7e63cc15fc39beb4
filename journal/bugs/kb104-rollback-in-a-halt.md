# KB104: a rollback inside a halt goes undetected

A model tester suspected it from the code of release 0.3.1, and another reproduced it.

**Symptom.** A validator signed during a halt, and was rolled back to a snapshot. The only peer that had seen its watermark restarted, and the validator then signed without a floor.

**Cause.** Peers logged a watermark with their next fsync, and a halted validator requests none.

**Fix.** A new watermark gets an fsync of its own once none was requested for 2 s. A peer that stops before that still forgets it, so the runbook's marker remains the guarantee.

**Test.** `a_watermark_that_arrives_in_a_halt_survives_a_restart`. In the tester's script the validator sets a floor. The script was adapted to delete `wal/origin` in its copy, so that only the watermark can reveal the rollback.

**Cost.** At most one fsync every 2 s, and none once the peers have stopped signing.

A quorum that is rolled back together now also waits for the remaining peers: see [KB31](kb31-fork-by-an-ended-set.md).

## After release 0.4.0

Fixed with [KB31](kb31-fork-by-an-ended-set.md): a rolled-back quorum waits for every peer without a timeout, and without a reboot the runtime record proves the rollback by itself.
A single validator whose rollback neither its record nor an answering peer shows still counts as one of the `f` faults.
