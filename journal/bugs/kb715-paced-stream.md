# KB715: a faulty validator paced a stream of history

- **Found by** a model tester of 0.5.0. With one slot every 110 ms, a minute of the chain took 26 s, and the reader never moved.
- **Cause.** A stream counted as fast at twice the chain's speed. No absolute rate can tell a paced stream from a slow link.
- **Fix** ([design](../hedged-reads.md)). A reader that waits for a late stream opens a second one from the same slot, and continues with the one that proves 1.5 times as many slots. The rule of twice the chain's speed, and the credit of a stream, are deleted.
- **Tests.** `one_faulty_validator_at_most_doubles_a_read` (200 seeds, on simulated time) replaces the expected failure, which tested the deleted rule. Also `two_validators_that_send_no_proof_do_not_exclude_the_others` and `f_silent_validators_do_not_fail_a_stream_with_a_short_timeout`. The tester's script takes 0.84 s, against 0.34 s in its control.
- **What remains** is [KB930](kb930-flood-on-a-slow-link.md).
