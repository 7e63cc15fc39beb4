# KB100: no receipts for the last window in a halt at a handover

Found by a model tester, on release 0.3.1.

**Symptom.** A set grew from 4 to 7, and the chain halted at the new set's first slot. No validator proved any of the last 64 slots until the halt ended.

**Cause.** Clients that know the new set need `f + 1` signers of it (G7), which is 3. The checkpoint of the last old slot kept its first 2 signatures, and its replacements need new blocks.

**Fix.** That checkpoint gains signers, from the votes that travel with statuses in a halt, until `f + 1` of them are in the new set.

**What remains.** If fewer than `f + 1` validators of the new set were in the old one and still run, those slots have no proof until the halt ends. No answer is false.
A fix needs a rule by which both clients accept a checkpoint from a quorum of the ended set, and released clients refuse that.

**Why validators alone cannot fix it.** A client verifies a checkpoint or an execution certificate with the set of its slot, and requires `f + 1` of the signers in the latest set.
With at most `f` running validators in both, no signature set meets the two conditions. The only other proof is a certified header of the new set, which is what the halt lacks.
Accepting `f + 1` of the ended set is unsafe, since that many retired keys could forge outcomes. Accepting a quorum of it adds no trust, since a quorum can already forge its own period.
That rule was not implemented. It changes both clients, the API's choice of proofs and the core's threshold together.

**Tests.** `the_last_old_slot_gets_a_checkpoint_for_the_new_set_in_a_halt`. The same schedule with a disjoint set is expected to fail. The tester's script passes, after it was adapted to run `delmora init` for its joining validators.

**Cost.** None.
