# KB59: the remedy for receipts of an ended set did nothing

**Found by** a model tester. `transfer status FILE --receipts FILE` exited with 0 and left the file unchanged, and `verify` repeated that advice.

**Cause.** The appender skipped every body that the file had, and `verify` would still have failed on the old line.

**Fix.** The command appends the anchor of each such slot that the file lacks, as in KB12. `verify` and Python's `read_receipts` accept the old line if an anchor confirms its chain hash.

**Test.** `assert_ended_set_is_confirmed`, which now also repairs a file in place. The tester's script passes, with `--id` added and the first run's anchors removed.

A slot of protocol version 1 has no commitment for an anchor to confirm: see KB127.
