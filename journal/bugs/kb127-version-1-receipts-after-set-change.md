# KB127: receipts of protocol version 1 stopped verifying after a change of the set

**Found by** a model tester, who upgraded from release 0.1.0 and replaced three of four validators. `verify --config` failed, and `transfer status FILE --receipts FILE` changed nothing.

**Cause.** Such a receipt rests on `f + 1` attestations of its slot's outcomes root. The slot has no commitment, so no anchor confirms it.

**Fix.** The current set's attestation of the same root confirms it. `verify --config` fetches that. `--receipts` appends a new receipt if the stored one's set has ended, and both readers then accept the old line, which `verify` counts as a repeat.

**Tests.** On the sample `attested-v1`, which the tester's script produced: `an_attestation_of_an_ended_set_awaits_confirmation_unless_the_file_has_a_later_one`, `a_receipt_of_an_ended_set_without_an_anchor_is_replaced_once` and Python's `test_a_later_attestation_confirms_that_of_an_ended_set`. Also `validators_confirm_only_the_true_outcomes_root`. The script passes.

**Cost.** One request for each such slot. For offline use, the file needs a refresh after each change that ends its attesters' set.
