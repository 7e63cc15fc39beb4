# KB404: `verify --config` reported agreement for a validator that had not answered

Found by a model tester. A stopped, removed validator whose URL another one had taken "agreed", new validators were omitted, and the exit status was 0. One URL in four entries gave four agreements.

**Cause.** The command iterated over the config file's endpoints, and labelled each answer with the file's index.

**Fix.** It iterates over the latest proved configuration, and compares the index in each status with the endpoint's. It names every validator that it did not compare, and succeeds only if the whole set agrees.

**Limit.** A status is not signed, so a Byzantine validator can state another's index at its own URL. The config file must then name that URL twice.

**Test.** `a_validator_that_did_not_answer_itself_is_not_compared`.

**Cost.** A config file that lists only some validators gives exit status 3.
