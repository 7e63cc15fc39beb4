# KB35: `retired` while the successors lack blocks

Found by a model tester, on release 0.3.1, with two triggers.

**Symptom.** A leaving validator reported that it may be stopped while its successor lacked hundreds of blocks, which were then lost. In one run the successor's cold store was missing. In the other its fsyncs took 30 ms.

**Cause.** `has_all_history` was derived from the list of gaps that peers should fill. That list omits a gap while restored blocks await eviction, and while the adoption step examines it.

**Fix.** `GapReport` states completeness separately, from the count of missing slots and the index's live gaps. A failing cold store that holds blocks also clears it.
The report carries the ledger's last slot, so one from before a state sync cannot overwrite the gaps of that sync, and `Input::Restored` updates the flag too.

**What remains.** Damage that no read or scrub has found is not reported, as the expected failure `damage_that_no_read_has_found_counts_as_missing` shows. A full scrub before each retirement would take 34 hours for each day of the chain at the full load, and damage can follow it too. Successors on 0.3.1 still claim too much, so the runbook has them upgraded first.

**Test.** `hand_over_to_a_set_without_cold_stores`. The simulator's retirement invariant now requires the successors' blocks, and fails under the mutation `ignore-paused-gaps`. Both of the tester's scripts keep every block.

**Cost.** A retirement waits while more than `f` successors' cold stores fail.
