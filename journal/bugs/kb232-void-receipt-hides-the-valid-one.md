# KB232: a void receipt hid the valid one

**Found by** a model tester. After an override gave up a row's slot, the row was paid again, but `--receipts` did not save the new receipt.

**Cause.** A stored receipt was identified by its body alone.

**Fix.** It is identified by its body and its block. A new receipt gets its anchor even if the file has one of that slot number.

`verify --receipts` still accepted the void receipt, whose signatures are valid, and listed its slot. With `--config` it now fetches the outcomes root of every receipt's slot, which commits to the slot's transfers.
A receipt with another root is not counted, and is an error unless the file has a confirmed one of that payment. Offline, two slots of one payment are an error. Taking the later one was rejected: nothing in the file proves it.

**Tests.** `a_receipt_of_another_block_is_appended_once`, `a_void_receipt_is_refused_unless_the_file_has_its_replacement`. The tester's script passes.

**Cost.** With `--config` the command needs a validator, and one request for each slot. It holds the file's transfers in memory.

**Limit.** A file with only the void receipt has the same bytes before and after the override, so no offline check can refuse it. A Byzantine validator that kept the void slot's proof can also still serve it, to any command: a quorum signed both blocks, which is outside the fault model.

## After release 0.5.0

**The online half is fixed.** `verify --config` and `reconcile --config` take a slot's proof only from `f + 1` listed validators that agree, or all of fewer. One validator could confirm a void file, and also call a valid one void.
Test: `one_validator_neither_confirms_a_void_slot_nor_voids_a_valid_one`.

**Cost.** Each slot is requested from every listed validator. With too few answers the exit status is 3.

`a_void_receipt_does_not_verify_offline` is expected to fail.
