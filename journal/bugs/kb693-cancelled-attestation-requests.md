# KB693: cancelled coverage requests denied all members their proofs of expiry

Found by a model tester. One member cancelled each coverage request after 1 ms. About 80% of another member's lookups got 503, and an observer grew to 1.4 GiB.

**Cause.** The permit was in the handler's future. A cancellation freed it, while the assertion stayed among the validator's 16 open ones, or in a task of the observer.

**Fix.** Coverage, an observer's assertions and the outcomes of protocol version 1 use one function, `gather_signatures`. Its task holds the permits until the attester answers.
It also holds the client, whose permits a new connection would otherwise replace. The observer's tasks are bounded by the same permits.

**Test.** `cancelled_requests_keep_their_permits_until_the_peers_answer`. **Cost.** One task for each such request; absences already had one.
