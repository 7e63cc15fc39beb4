# A rollback inside a halt can go undetected

A model tester suspected it from the code of release 0.3.1. It was reproduced in the simulator only.

**Symptom.** A validator signed during a halt, and was rolled back to an unmarked snapshot. The only peer that had seen its watermark restarted, and the validator then signed without a floor.

**Cause.** Peers logged a watermark with their next fsync, and a halted validator requests none.

**Fix.** A new watermark gets an fsync of its own once none was requested for 2 s.

**Test.** `a_watermark_that_arrives_in_a_halt_survives_a_restart`.

**Cost.** At most one fsync every 2 s, and none once the peers have stopped signing.
