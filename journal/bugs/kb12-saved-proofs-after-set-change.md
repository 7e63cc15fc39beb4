# KB12: saved proofs stopped verifying after a change of the set

**Found** in a model's review, and shown on real processes by a model tester. After one signer had left, `verify --genesis` refused a receipt, a statement and an export.

**Cause.** A fresh slot has only `f + 1` signatures on its outcomes, which are void once their set has ended. The quorum's proof is the header 64 slots later.

**Fix.** The commands wait for that anchor (`anchors.rs`). A statement and an export hold it in place of the signatures, in their existing formats.
Receipts are saved at once as before, and their anchors follow in a line without receipts, which release 0.3.1 reads and skips.

**Rejected.** Holding receipts back until they are anchored, which loses them if the run is killed. Appending anchored copies, which readers would count as repeats. Exit status 3 without anchors: the rows are paid, and the status describes the rows.

**Tests.** `assert_ended_set_is_confirmed` in the testbed's `configuration.rs`, `an_anchored_export_and_statement_rest_only_on_quorum_signatures`, and Python's `test_anchors_keep_a_receipt_valid_after_its_signers_have_left`.

**Cost.** A command that saves fresh proofs ends up to 64 slots, or 16 s, later.

**Remains.** Files from `--follow`, standard output or Python's `write_receipts`, which has no client, have no anchors. They need `verify --config`, or the remedy of KB59.
