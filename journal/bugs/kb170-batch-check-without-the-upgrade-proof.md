# KB170: without the proof of the switch from version 1, an edited batch was paid again

**Found** by a model tester. A machine without state got no configuration proof, because all validators had lost them or its only one withheld them. It paid the edited row of a paid batch.

**Cause.** Protocol version 1 has no statements, so the batch's search was skipped if the client knew no later version. Nothing proved that the chain still ran that one.

**Fix.** Skipping the search now needs the proof of a current slot that commits to no unknown configuration. Otherwise nothing is sent, and the exit status is 3.

**Test.** `a_new_batch_is_not_sent_without_the_proof_of_the_switch`. The tester's script passes with both triggers.

**Cost.** A new batch on a network of version 1 waits for one more slot.
