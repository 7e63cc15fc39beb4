# KB670: one member's coverage requests denied the others their proofs of expiry

Found by a model tester. With four open requests at each of 28 validators, over 50 of 60 expired transfers of another member had no proof after 30 s.

**Cause.** Every validator checks every assertion, fairly between validators, but in arrival order for each. An absence waited for four coverage checks of every validator, and was dropped after 5 s.

**Fix.** A validator's coverage claims and its other assertions are two requesters of the fair queue. The two kinds share the attester's time equally, so a slow check of a coverage is followed by many absences.
In the API, coverage takes at most half of the permits for attestations: 2 of a client's 4, and 8 of the server's 16. No message changes.

What failed: separate requesters alone. A validator's second absence still waited for one coverage check of every validator, and the tester's script left 3 of 60 without a proof, on an overloaded machine.

Not built: sharing the attester's time by member. A faulty validator could then fill any member's share in its name. So one member can still delay other members' coverage requests, but not their absences.

On five cores of a quieter machine, the script passes: beside 10 coverage reads a second, all 60 expired transfers had a proof, after a median of 0.23 s.

**Test.** `absences_get_as_much_time_as_the_coverage_claims_of_all_validators`. **Cost.** A client has two coverage requests in progress instead of four.
