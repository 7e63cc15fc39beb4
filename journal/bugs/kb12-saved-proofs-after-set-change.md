# KB12: saved proofs stopped verifying after a change of the set

**Found** in a model's review, and shown on real processes by a model tester. After one signer had left, `verify --genesis` refused a receipt, a statement and an export.

**Cause.** A fresh slot has only `f + 1` signatures on its outcomes, which are void once their set has ended. The quorum's proof is the header 64 slots later.

**Fix.** The commands wait for that anchor (`anchors.rs`). A statement and an export hold it in place of the signatures, in their existing formats.
Receipts are saved at once as before, and their anchors follow in a line without receipts, which release 0.3.1 reads and skips.

**Rejected.** Holding receipts back until they are anchored, which loses them if the run is killed. Appending anchored copies, which readers would count as repeats. Exit status 3 without anchors: the rows are paid, and the status describes the rows.

**Tests.** `assert_ended_set_is_confirmed` in the testbed's `configuration.rs`, `an_anchored_export_and_statement_rest_only_on_quorum_signatures`, and Python's `test_anchors_keep_a_receipt_valid_after_its_signers_have_left`.

**Cost.** A command that saves fresh proofs ends about 64 slots, or 16 s, later; its results are printed before the wait. Each slot's anchor adds about 930 bytes with four validators.

| `transfer submit --receipts`, one run each on a busy machine | 1 row | 1,000 rows | 200,000 rows |
|---|---|---|---|
| Release 0.3.1 | 0.5 s | 0.8 s | 14 s |
| With anchors, and this release's other changes, in a debug build | 16.9 s | 16.7 s | 38 s |

The tester's script passes. It took the leaving validator from the files' last lines, which now have no `f + 1` signatures, so it takes it from the receipt's line.

**Standard output and Python.** `blocks` and `statement` also wait if standard output is a file or a pipe; `a_failing_output_stream_gives_the_documented_exit_status` checks the trailer. Python's `Client.write_receipts` appends anchors: `test_a_receipt_from_write_receipts_stays_valid_after_its_signers_have_left`.

**Followed files.** A followed file cannot be all of: valid at once after SIGINT, readable by release 0.3.1, and only appended to. The second was given up: the file ends as before, and an anchors line follows up to 16 s later. Release 0.3.1 needs that line removed.
A statement needs at most three anchors at any length, because its last head commits to all entries. Earlier proofs still need valid signatures, but their set may have ended. Test: `assert_followed_files_verify_offline`, which also removes each anchor.

| Rejected | Why |
|---|---|
| Wait before the last line | A supervisor that kills the command within 16 s of SIGINT leaves a file that never verifies |
| Wait before each line | It delays every transfer by 16 s |
| Write an anchored copy after SIGINT, and rename it over the file | A consumer that follows the path, like `tail -F`, reads every transfer again |
| Overwrite the last line in place | A crash during the write destroys the only trailer |

**Remains: the function `delmora.write_receipts`.** The docs of 0.3.1 call it after the client has closed. A fix was built in which a receipt kept its client's endpoints, and the function connected again and waited.
It passed the test and was reverted: a model tester measured 16.2 s instead of 1 ms for each call, so a program that saves each payment's receipt stalls, and `dataclasses.asdict` failed on a result over TLS.
No fix without such a cost exists. Once the set has ended, only a quorum's signatures prove the slot. The function is called with a receipt that has `f + 1`, before the header that anchors its slot exists. So one of three must happen:

| Option | Cost |
|---|---|
| The function, or the submission before it, waits for that header | The 16.2 s above |
| Something appends after the function has returned | The program has closed the file, or read its `StringIO`, and perhaps sent the text away |
| Every receipt has a quorum's signatures | Validators would have to gather and verify twice as many, and a halt would leave its last slots without receipts |

**Fixed in protocol version 4,** by a fourth option. Every validator already sends an execution vote; collectors stopped at `f + 1`. They now publish that certificate as before, and a second one when
they have a quorum, unless the first had one. A quorum of a slot's own set stays valid after that set has ended, like a certified header. So a permanent proof exists one round trip after the receipt, and often with it.
A receipt in Python keeps a private handle of its Rust client, so `delmora.write_receipts` takes the same path as the method.

| Rejected | Why |
|---|---|
| A quorum in every receipt | The main job would wait for the slowest region that the quorum needs to execute |
| An attestation on demand | `n` messages for each saved receipt, which a client controls |
| Accepting `f + 1` old signatures offline | `f + 1` retired keys could then state any outcome (KB13) |

Tests: `a_receipt_gets_the_execution_votes_of_a_quorum_without_its_anchor`, `execution_votes_of_a_replaced_set_need_its_quorum`, and Python's test above, which is no longer expected to fail.
`assert_ended_set_is_confirmed` now cuts its receipts to `f + 1` signatures to obtain a file of an earlier release.
The cost is at most one more certificate for each slot and collector; [the measurement](../version-4-cost.md) includes it.

**Limit.** A writer that is killed, or meets a halt, between the receipt and the quorum cannot save the proof. `transfer status --receipts` adds it later.

**Python.** Both `write_receipts` now take the commands' path, the function through the origin of each receipt ([python-binding.md](../python-binding.md)).
`test_a_receipt_from_write_receipts_stays_valid_after_its_signers_have_left` retires the real signers, and is no longer expected to fail. For a decoded receipt the function has no client, and warns.

## After release 0.5.0

`verify --receipts` counts the receipts without a quorum's proof and names the command that completes them, while the set still runs. After its end, the offline check exits with 3, not as for a forgery.
No mark in the file is needed, since the signatures show it. Test: `a_receipt_is_reported_as_provisional_until_its_file_has_an_anchor`.

The limit itself stays: the proof does not exist yet when the writer is killed. Holding the receipt back would lose it instead. `the_first_receipt_of_a_payment_outlasts_its_validator_set` is expected to fail.

## Votes before the report

The commands now fetch a quorum's execution votes before they write their last 8,192 receipts and report any row. So a run that has reported has a permanent file, and a small run that is killed earlier has no provisional one. Test: `a_row_is_reported_only_once_its_receipt_has_the_votes_of_a_quorum`.
It costs a round trip for each slot before the report, which the command spent after it before, and the file's lock is held meanwhile.

What remains is a slot that no quorum executes within 2 s, as in a halt, protocol version 3, and the earlier receipts of a large run that is killed. No permanent proof exists then. Waiting without a limit would withhold a proved payment for the whole halt. The expected failure above now stands for that case.
