# KB109: proofs in a stream

A model tester reported a fault of the proofs in streams, at commit `273bf95` or shortly before. Its report and script were lost before anyone had worked on them, so its trigger is unknown. That tester found no false proof.

A second model tester could not reproduce it with a pause, a halt, a replacement and a growth of the set, one run each: 480 bounded streams and 32 following commands behaved as documented. It left three leads from the code.

| Lead | Result | Test |
|---|---|---|
| A change of the set discards the checkpoint that a slow stream is approaching | Real: the stream went on to a later checkpoint, more than `window` blocks past `to`. It now ends as soon as `to` has an anchor | `a_change_of_the_set_does_not_extend_a_stream_beyond_a_window_past_its_range` |
| A statement waits only 2 s for a proof | Real: the response was aborted on a validator without the slot's execution votes or a checkpoint. One that has started now waits, as a block stream does | `a_started_statement_waits_for_a_late_proof` |
| Python's `BlockStream` leaves a validator that has only delayed anchors | Harmless: it tries the other endpoints, returns with more credit, and gets every block | `test_a_follower_advances_on_a_validator_that_has_only_delayed_anchors` |

Whether one of them is the lost report cannot be known.
