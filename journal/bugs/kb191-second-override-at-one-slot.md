# KB191: a second override at the same slot did not survive a restart

- **Found by** a model tester, as a lead. It was reproduced in the simulator.
- **Symptom.** A validator overrode its floor, lost its state again in the same halt, and overrode it while the intact peer was paused. After a restart without the flag it awaited a floor, and the chain stayed halted.
- **Cause.** Both overrides continued from the same position ([KB126](kb126-restart-long-after-an-override.md)), so the peer held a higher watermark, which proves a rollback.
- **Fix.** The count of fsyncs starts at the tip's age in milliseconds. A random start would be lower in half of the cases, and adopting late answers misses a peer that is silent until the restart.
- **Test.** `a_second_override_at_the_same_slot_survives_a_restart` violates `Liveness` without the fix.
- **Cost.** None. If the wall clock steps back between the overrides, a third one can be needed, as before.
