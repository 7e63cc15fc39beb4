# KB232: a void receipt hid the valid one

**Found by** a model tester. After an override gave up a row's slot, the row was paid again, but `--receipts` did not save the new receipt.

**Cause.** A stored receipt was identified by its body alone.

**Fix.** It is identified by its body and its block. A new receipt gets its anchor even if the file has one of that slot number.

**Test.** `a_receipt_of_another_block_is_appended_once`.

**Limit.** The void receipt has valid signatures, so `verify --receipts` accepts it, and counts the new one as a repeat. `transfer status` shows whether the row is paid.
