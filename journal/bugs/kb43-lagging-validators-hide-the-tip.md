# KB43: three lagging validators hid the healthy one

A model tester listed four of ten validators and cut three of them off. An edited batch was paid twice, and `reconcile --compare` reported a paid row as `missing`.

**Cause.** The tip was the highest of the first three answers, and the batch search and the comparison took it for the present.

**Fix.** Both clients ask every listed validator, until one proves a block that is stamped after the call or all have answered or failed. Those that answered are asked again, so a hung one costs about a slot.
The batch search and a comparison without an end use `wait_for_current_slot`, which accepts only such a block and otherwise fails. Other reads still work in a halt.
In the first 64 slots, Rust takes the header from the slot's proof. Python has no read that needs a current slot, and there waits for every answer.

A tip that is merely recent does not suffice: one that is 3 s old lacks the row that was just paid.

**Tests.** `a_batch_is_not_sent_while_every_listed_validator_lags`, and Python's `test_three_lagging_validators_do_not_hide_the_tip`. Both of the tester's scripts pass.

**Cost.** One or two requests to every listed validator instead of five at most. A new batch and an open comparison wait for the next block, and fail in a halt, or if the bank's clock is ahead by more than `--timeout`.
A clock that is behind accepts a tip that is older by as much.

## Protocol version 4

**Limit.** No payment and no final answer depends on a current tip any more: the batch search is gone, and version 3's check compares a deadline with the statement's own time.
A read without an end (`wait_for_current_slot`, `reconcile --compare`, the governance commands) on a machine whose clock is behind, and whose listed validators all lag or hang, can still end at a slot that is older by as much. It names that slot.

No client can exclude this. A chain that halted at that slot and a clock that is right give the same responses. Only a fresh signature of a quorum on a nonce would separate them, which needs a quorum to be reachable for every read.

## After release 0.5.0

The limit above was wrong for validators that do not lie: they know that they lag.

**Fix.** `wait_for_current_slot` also needs one validator that states that it is at the tip, finalizes a further slot or knows of a halt, and then proves its tip. No clock enters that. Otherwise it fails, with exit status 3.
Other reads no longer stop at the first tip that is stamped in the future. Test: `a_paid_row_is_not_missing_if_the_clock_is_behind_and_validators_lag`.

**Rejected.** Signatures on a nonce, which need a new request and a quorum for each read. Statements of `f + 1` validators: one current validator among lagging ones must suffice.

**Cost.** About six more small requests to each listed validator, during the same wait.

**Remains.** A faulty validator can state that it is current, to a client whose clock is behind, before an honest one does. Such a client cannot tell that from a halt.
`a_paid_row_is_not_missing_if_the_clock_is_behind_and_a_validator_denies_its_lag` is expected to fail.

## A current validator beside the faulty one

That remainder was wider than it had to be: the faulty validator only had to answer first.

**Fix.** `wait_for_current_slot` also asks every listed validator for its proved tip, and waits 1 s for each, unless it has sent nothing since a timeout. Test: `a_validator_that_denies_its_lag_does_not_hide_a_slower_current_one`.

**Cost.** Two more requests to each listed validator, during the same wait. A frozen one extends that wait to 1 s, once. A model tester found that the first version did so in every call: `a_frozen_validator_does_not_delay_every_read_of_the_current_slot`.

**Remains.** The case of the expected failure: no listed validator is current and answers within 1 s.
