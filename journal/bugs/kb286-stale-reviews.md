# KB286: stale reviews schedule a set without a quorum

**Found by** a model tester.

**How it showed.** Two of four joining validators dealt, reviewed, and then stopped or lost their disks. The third one's review completed the key generation, and a healthy chain halted at the handover.

**Cause.** A review asserts that its author can sign, and execution counts it for ever.

**Options.** An expiry of reviews changes execution. A check by the origin would have to predict which record of a block completes the key.

**Fix.** A participant sends reviews and reveals only while a quorum of the new set, itself included, responds and reports that it can sign. A dealing cannot complete the key, since a quorum must review it afterwards.
So dealings are sent as before, and `configuration show` still names the absent validators.

**Safety.** The rule only delays records, which the network may do anyway. Execution is unchanged.
**Liveness.** With at most `f` faults in the new set, its correct validators eventually hear each other and pass their floors, because the old set keeps the chain running. The key needed that quorum before too.

**Test.** `a_set_is_scheduled_only_while_a_quorum_of_it_can_sign`, with stopped validators and with lost disks. The tester's script passes in its three modes.
`the_last_old_slots_have_proofs_in_a_halt_at_a_handover_to_a_disjoint_set` caused its halt with two joining validators that could not reach each other. Such a set is no longer scheduled, so the test now stops one of them after the scheduling. Its assertions are unchanged.

**Cost.** Validators of the new set that cannot reach each other no longer complete the key through the old set.

**Not covered.** More than `f` of the new set can still fail between the last review and the handover, `W + 1` slots later, which is a halt outside the fault model. A faulty participant, or one of release 0.3.1, reviews regardless, but the others then post no early reviews for it to complete.
The rule does not fix [KB24](kb24-no-fault-margin.md): waiting for more than a quorum is the trial that failed there.

**A second model tester** found that `show` and `submit` printed only `missing: []` during that wait. They now state its condition. They still cannot name a dealer that has stopped, since a joining validator's links are not in the change status. `a_key_generation_without_missing_dealers_states_what_it_waits_for` fails without that text.
