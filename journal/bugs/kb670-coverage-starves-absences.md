# KB670: one member's coverage requests denied the others their proofs of expiry

Found by a model tester. With four open requests at each of 28 validators, over 50 of 60 expired transfers of another member had no proof after 30 s.

**Cause.** Every validator checks every assertion, fairly between validators, but in arrival order for each. An absence waited for four coverage checks of every validator, and was dropped after 5 s.

**Fix.** A validator's coverage claims and its other assertions are two requesters of the fair queue. An absence waits for no earlier coverage claim of its own validator, and for at most one of each other.
In the API, coverage takes at most half of the permits for attestations: 2 of a client's 4, and 8 of the server's 16. No message changes.

Not built: sharing the attester's time by member. A faulty validator could then fill any member's share in its name. So one member can still delay other members' coverage requests, but not their absences.

**Test.** `an_absence_waits_for_at_most_one_coverage_claim_of_each_validator`. **Cost.** A client has two coverage requests in progress instead of four.
