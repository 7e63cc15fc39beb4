# KB332: no slot counted as unverified before the pass started

- **Found** by a model tester, who followed the upgrade steps on real processes.
- **Symptom.** `delmora_archive_unverified_slots` was 0 for up to 1.7 s after readiness, although no block had been read since a change of the set. An operator could take that for a complete pass, and delete the last copy of a block.
- **Cause.** The metric showed the progress in memory, which is absent until the first step. After a second change it showed the previous set's pass until then.
- **Fix.** While a pass is due and its progress is unknown, every slot counts. In the tester's script the first samples after readiness were above 1,400 on all three validators.
- **Retirement never used that 0.** It requires a pass that has the current set's coin key and has reached slot 0.
- **Test.** `slots_count_as_unverified_before_the_first_step_of_a_pass` covers two changes and a restart. Without the fix it fails at the first change.
- **Cost.** After a restart with a complete pass, the metric counts every slot until the first step has read the saved progress.
