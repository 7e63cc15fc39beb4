# KB261: `propose` stated the quorum of the old set while a new one was scheduled

- **Found by** a model, from a model tester's lead that `approve` refuses a joiner's key at that time.
- **Symptom.** With a set of five scheduled, `propose` asked for the approvals of 3 of the 4 validators, where 4 of 5 are needed. `approve --genesis` called the joiner no validator, and named no remedy.
- **Cause.** Both used the last proved configuration. Only a running validator can show a scheduled one.
- **Fix.** `propose` counts the scheduled configuration. The offline refusal stays, since it cannot tell a joiner's key from a wrong one, and names `--config`. With that, the joiner's approval was written and counted.
- **Test.** `the_validators_of_a_scheduled_set_approve_the_next_change`.
- **Cost.** None.
