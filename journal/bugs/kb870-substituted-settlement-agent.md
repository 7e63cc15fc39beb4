# KB870: the ceremony's final check missed a substituted settlement agent

**Found by** a model tester, who replaced `agent_public_key` in `roster.json`. All steps and checks passed, and that key set caps.

**Cause.** No command printed the parameters, and the final check covered only validators and members.

**Fix.** `roster`, `deal` and `finish` print the agent and all parameters, and the final check has an item for them. They go to standard error, so that scripts which read `network_id` keep working.

**Test.** `run_ceremony` in the testbed's `operations.rs`.

**Cost.** None.
