# KB234: `statement` failed for one window after the switch to protocol version 2

**Found by** a model tester. Without a range, it asked for slot 1, which has no statement.

**Cause.** The default first slot comes from the proof of the switch, which exists one window later.

**Fix.** The command waits for that proof, [as submissions do](kb236-no-submission-after-the-switch.md). Using the validators' unproved first slot was rejected: a false one would omit transfers.

**Test.** `a_statement_waits_for_the_proof_of_a_scheduled_switch`.
