# KB191: a second override at the same slot did not survive a restart

- **Found by** a model tester, as a lead. It was reproduced in the simulator.
- **Symptom.** A validator overrode its floor, lost its state again in the same halt, and overrode it while the intact peer was paused. After a restart without the flag it awaited a floor, and the chain stayed halted.
- **Cause.** Both overrides continued from the same position ([KB126](kb126-restart-long-after-an-override.md)), so the peer held a higher watermark, which proves a rollback.
- **Tried and undone.** The count of fsyncs started at the tip's age in milliseconds, which ended the halt. A model tester then forked the chain with a stale flag and a restart, where the earlier code had halted.
- **Result.** The halt is right. That watermark proves that a forgotten process could sign after the named slot, and nothing shows that it did not. The runbook's override resumes the chain again.
- **No promise covers it.** The run has lost more than `f` disks, and the chain has not resumed since. `docs/promises.md` promises a halt there, and that an override ends it. Both hold, so this is not a known issue.
- **Test.** `a_watermark_of_a_forgotten_override_halts_a_restart_until_the_next_override` fails with the undone change.
