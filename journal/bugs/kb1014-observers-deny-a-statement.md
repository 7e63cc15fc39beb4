# KB1014: lagging observers made a statement fail with "not a member"

- **Found by** a model tester. Two listed observers lagged, and a member had joined since. `delmora statement` exited with 1, and asked no validator. Release 0.5.0 has it too.
- **Cause.** Their 404s counted as the refusals of `f + 1` validators, although no `f` bounds observers.
- **Fix.** An observer's refusal counts only for a client that lists no validator. A read also tries `f + 1` validators besides the observers before it fails.
- **Test.** `observers_do_not_deny_a_statement_that_validators_serve`.
- **Cost.** A statement of a member that does not exist asks the validators too.
