# KB79: a joiner with too high an index never votes

Found by a model tester, on release 0.3.1.

**Symptom.** A joining validator ran with `validator_index = 5`, and the chain gave its key index 4. It took part in the key generation and never voted. Peers know it by its key, so every tool counted it as a voter.

**Cause.** The check for a wrong index ignored the own key under a lower index, since a key that was removed and added again has one.

**Fix.** Once it has caught up, and before it deals, a validator stops if the key generation or else the latest configuration lists its key under another index.

**Rejected option.** The same check at every configuration: a key that was added again would stop while it replays its earlier membership.

**Test.** `a_joining_validator_with_too_high_an_index_stops`. In the tester's script the validator exits, and `submit` warns that it does not respond.

**Cost.** None.
