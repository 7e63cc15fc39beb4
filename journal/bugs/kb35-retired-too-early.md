# KB35: `retired` while the successors lack blocks

Found by a model tester, on release 0.3.1, with two triggers.

**Symptom.** A leaving validator reported that it may be stopped while its successor lacked hundreds of blocks, which were then lost. In one run the successor's cold store was missing. In the other its fsyncs took 30 ms.

**Cause.** `has_all_history` was derived from the list of gaps that peers should fill. That list omits a gap while restored blocks await eviction, and while the adoption step examines it.

**Fix.** `GapReport` states completeness separately, from the count of missing slots and the index's live gaps. A failing cold store that holds blocks also clears it, as does one with a request older than 20 s, which a later model tester noticed.
The report carries the ledger's last slot, so one from before a state sync cannot overwrite the gaps of that sync, and `Input::Restored` updates the flag too.

**Test.** `hand_over_to_a_set_without_cold_stores`. The simulator's retirement invariant now requires the successors' blocks, and fails under the mutation `ignore-paused-gaps`. Both of the tester's scripts keep every block.

**Cost.** A retirement waits while more than `f` successors' cold stores fail.

**The case that never retires.** One of the tester's scripts never restores the successor's cold store. In a copy that does, the validator retired 102 s later on a loaded machine, and no block was lost.

## Unread damage, and successors on release 0.3.1

A successor claimed the whole chain although it had never read it: an adoption reads only a segment's ends, and a scrub pass takes hours for each day of the chain. Release 0.3.1 also claims it while its restoration is paused.

| Option | Result |
|---|---|
| Wait for a scrub pass | 14 hours for each day of the chain at the full load |
| The leaving validator downloads the chain from a quorum | Needs nothing from the successors, but sends the chain `q` times |
| Clear `has_all_history` until a successor has read every block | No validator is a holder meanwhile, which turns off the guard of KB36. It does not exclude 0.3.1 |
| A new message | Release 0.3.1 cannot decode it |
| Each successor reads every block once, and then sends `Archived(0)` to removed validators (chosen) | Release 0.3.1 ignores that message and never sends it |

**Test.** `a_validator_retires_only_after_its_successors_have_found_their_damage` in the simulator. It replaces an expected failure that required the count of missing slots to include damage without any read.

**Cost.** Every validator reads its archive once after each change of the set, and at its first start of this release if the set has ever changed. A retirement waits for that: 1.5 to 4 hours for each day of the chain at the full load (calculated), and for ever while more than `f` successors run 0.3.1.
Damage after the pass is an ordinary fault of that successor.

A model tester noted that the simulator's model disk claimed that pass at once. It now reads 32 slots a step and waits at gaps, and the retirement invariant requires the pass on both kinds of disk.
`a_retirement_waits_until_the_successors_have_read_their_model_disks` fails if the core ignores the successors' messages.
