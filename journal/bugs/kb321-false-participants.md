# KB321: one validator could choose the printed index of a joining key

- **Found by** a model that read the code for [KB99](kb99-stale-change-status.md). Only a unit test showed it.
- **Symptom.** Of two statuses with equal counters, the one with an invented key generation was confirmed. `propose` and `show` print a joining key's `validator_index` from its participants.
- **Cause.** Only the change number and the next validator index were compared.
- **Fix.** The participants are compared too. If they differ, one validator proves the status.
- **Test.** `one_of_two_validators_cannot_state_the_index_of_a_joining_key`. **Cost.** None.
