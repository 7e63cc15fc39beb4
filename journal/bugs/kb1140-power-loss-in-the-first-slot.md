# KB1140: a power loss of all in a chain's first slot needs `resume`

- **Found by** seed 3,002,478, the one failure of 3,000 new seeds. Open. It was not run on processes; by its code, release 0.5.0 has it too.
- **Symptom.** Two of four validators have finalized slot 1 when all hosts lose power. All return, and three wait for `delmora resume`. Nothing is lost.
- **Cause,** from the trace and the code. An answer with the finalized slot 0 counts as one without state (R6.1). A peer is asked again once its status shows a later slot, but not if its answer was that of a signing validator. So the one validator that signs counts as silent for ever.
- **Not tried yet.** In `Handshake::send_request`, ask again for `may_have_state` also if the response `is_active`.
- **Test.** `a_power_loss_of_all_in_the_first_slot_needs_no_resume`, an expected failure. It depends on its seed's schedule, so a fix needs a directed one.
