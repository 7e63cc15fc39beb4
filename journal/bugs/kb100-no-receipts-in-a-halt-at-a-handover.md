# KB100: no receipts for the last window in a halt at a handover

Found by a model tester, on release 0.3.1.

**Symptom.** A set grew from 4 to 7, and the chain halted at the new set's first slot. No validator proved any of the last 64 slots until the halt ended.

**Cause.** Clients that know the new set need `f + 1` signers of it (G7), which is 3. The checkpoint of the last old slot kept its first 2 signatures, and its replacements need new blocks.

**Fix.** That checkpoint gains signers, from the votes that travel with statuses in a halt, until `f + 1` of them are in the new set.
With at most `f` running validators in both sets, no signatures meet that rule. So both clients, the API and the checker also accept a checkpoint from a quorum of its own set.
That adds no trust, since a quorum can already forge the slots of its period with a certified header. `f + 1` of the ended set would be unsafe: that many retired keys could forge outcomes.

Validators gather the quorum only once the next slot is 5 s overdue. Clients of 0.3.1 refuse such a checkpoint, and would otherwise meet one in ordinary handovers.

**What remains.** If a quorum of the ended set does not run either, nobody can sign such a proof.

**Tests.** `the_last_old_slot_gets_a_checkpoint_for_the_new_set_in_a_halt` and its variant for a disjoint set in the simulator, `a_checkpoint_of_a_replaced_set_needs_its_quorum` in both clients,
and `the_last_old_slots_have_proofs_in_a_halt_at_a_handover_to_a_disjoint_set` on real processes.

**Cost.** In such a halt, a client of 0.3.1 gets a proof that it refuses instead of none. Its `statement` and `blocks` retry until their timeout, as before.

`the_last_old_slot_gets_a_checkpoint_without_a_quorum_of_the_ended_set` is expected to fail.
