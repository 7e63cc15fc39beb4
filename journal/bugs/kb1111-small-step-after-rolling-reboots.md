# KB1111: rolling reboots admit a step of all clocks of up to 10 s

- **Found by** a model tester, as a lead. The simulator shows it.
- **Cause.** Running validators hold a forward step of over 1 s. A booted one accepts its wall clock if that is at most 10 s ahead of the signing peers (S8), since a queue can make a sample that old. Once most have booted, the median has the step.
- **Open.** No fix was built. With a tolerance of 1 s, a host that boots behind a slow link would take its right clock for a step.
- **Test.** `rolling_reboots_admit_no_step_of_five_seconds` is expected to fail.
