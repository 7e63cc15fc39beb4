# KB233: `configuration show` printed a replaced key as in force

**Found by** a model tester, after all validators had lost `configurations/`.

**Cause.** An empty page of proofs counted as evidence that no later configuration exists.

**Fix.** `show` and `propose` fail if the confirmed change status counts more proved configurations than the client has, after one more request.

**Test.** `a_configuration_whose_successor_has_lost_its_proof_is_not_shown`.
