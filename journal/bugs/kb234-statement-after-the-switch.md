# KB234: `statement` failed for one window after the switch to protocol version 2

**Found by** a model tester. Without a range, it asked for slot 1, which has no statement.

**Cause.** The default first slot comes from the proof of the switch, which exists one window later.

**Fix.** If validators state a scheduled switch, the command waits up to 60 s for its proof. Using their unproved first slot was rejected: a false one would omit transfers.

**Test.** `a_statement_waits_for_the_proof_of_a_scheduled_switch`.
