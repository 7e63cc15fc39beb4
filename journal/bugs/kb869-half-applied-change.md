# KB869: `submit` denied any effect of a change whose validator set was cancelled

**Found by** a model tester. The change also added a member, who was admitted and paid, while `submit` said that the configuration "does not have its effect".

**Cause.** The other operations are executed at once, and the set waits for its key generation. The client had one message for a missing effect of either.

**Fix.** The error names the operations that are in force. `propose`, `approve` and `submit` say beforehand that they do not wait, and so does the manual.
Undoing them, or delaying them until the set is scheduled, would change the execution of existing chains.

**Test.** `a_change_without_its_validator_set_is_reported_as_partly_in_force`.

**The tester's script** still exits with 1, because it tests only for status 1 beside an admitted member. Its report accepts "a message that names the part in force", and status 0 would be wrong, since the set is not.
