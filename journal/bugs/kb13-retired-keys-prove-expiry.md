# KB13: retired keys proved `expired` for a paid transfer

**Found** in a model's review, and shown on real processes by a model tester. Two retired validators signed an absence, and both libraries accepted it when they had no stored state, although honest validators were listed.

**Cause.** A client learned configurations only from the validator whose answer failed to verify. A forged answer verifies under the old set, so nobody else was asked.

**Fix.** Before it verifies an absence, a client asks all its endpoints for configurations, at most once a minute; Rust does so before any lookup. `fetch_configuration` asks all endpoints instead of the first three that answer.

Retired keys can also sign a false outcome for a transfer that a block of their set skipped. So both clients do the same before a receipt whose block, which a quorum certifies, is over a minute old: `every_endpoint_is_asked_for_configurations_before_an_old_receipt`, in both languages.

**Rejected.** The same wait before every client's first receipt: one hung endpoint would delay the first payment of every process.

**Tests.** Python's `test_retired_keys_prove_no_expiry_to_a_client_without_state` forges the proof on a devnet. `every_endpoint_is_asked_for_configurations_before_the_first_absence` checks the Rust client's requests. The tester's script passes.

**Cost.** One request to each endpoint a minute. A hung endpoint adds 2 s (2.5 s in Python) to that call, and to the start of each command.

**Without an honest endpoint** that still failed, and it was thought that such a client sees nothing that differs from a true chain. It does: `f + 1` keys cannot certify a header, and each header anchors the slot that names the last configuration that can be in force.
Before it accepts the absence of a transfer, a client now needs such an anchor from the last minute, for a configuration that it knows (`current_set.rs`, `current_set.py`). With only an older one the result is `indeterminate`, and its reason names the halt and the clock; a model tester found that the first version reported `overloaded`. A recent certificate alone does not suffice, because retired keys can co-sign a true header.
Tests: `test_retired_keys_prove_no_expiry_without_an_honest_endpoint` and `an_expiry_needs_a_recent_block_of_the_known_validators`.
Cost: three requests a minute while transfers expire. No `expired` is given after a minute of a halt, or to a client whose clock is over a minute ahead.

**What remains.** A client that reaches no honest validator cannot distinguish a halt under the old set from a replay of that set's blocks. Take a block that includes a transfer, and the `f + 1` validators that the client reaches:

1. They are honest, the block applied the transfer, and the chain halts before its anchor.
2. The block skipped it, the chain went on, and they retired. They sign `applied` and withhold all later blocks.

The outcome depends on earlier blocks, which a member cannot read, and no certified header commits to it yet. So no check on the responses separates the two, and the same holds for an absence. Whatever a client accepts in a halt, retired keys can forge:

| Accepted | Why it is not refused |
|---|---|
| An absence, for a minute after the set ended | Every proof is older than its delivery, so some interval is unavoidable. A shorter one must still cover the client's clock error and slow links. That case of the Python test is expected to fail |
| A false outcome for a transfer that a block of the set skipped | No receipt of the last 64 slots would be available in a halt (KB100) |
| An absence in the search for earlier uses | No payment could be sent in a halt, or with a clock that is ahead |
| Any absence, if the latest known configuration has protocol version 1 | Its slots commit to no configuration. The preimage of a recent anchor would prove the version, but it has the hash of all outcomes, which the API serves only with blocks. Refusing would end `expired` on every network of that version |

A quorum of retired keys can forge a whole chain. `trusted_configuration` or a stored state excludes all of these.

## Protocol version 4

**Absences are fixed.** They need a quorum of the latest known set (T1), so `f + 1` retired keys prove no expiry at any time, and no search clears an id. The proof of a block of the last minute is deleted: a quorum of retired keys could forge that too.
Tests: `an_absence_without_a_quorum_is_open` replaces `an_expiry_needs_a_recent_block_of_the_known_validators`.

**Limit.** `f + 1` keys of one set can still sign a false outcome for a transfer that a block of their set skipped, for a client that knows no later set and reaches no honest validator. The argument above holds: requiring more would withhold every receipt until a quorum has executed its block.
Destroy retired keys, and keep `state_directory` or set `trusted_configuration`.

## After release 0.5.0

**Fix** (`old_receipts.rs`). In version 4 a quorum's proof follows a receipt within a round trip, so the argument above now holds only for fresh blocks. A receipt that is over a minute old needs that proof or an anchor, which the client requests from the same validator. Without one the status is open.
Test: `an_old_receipt_needs_the_proof_of_a_quorum`.

**Cost.** Nothing for a receipt that has a quorum already, and otherwise a request for each slot. To a clock that is over a minute ahead every receipt is old.
If a halt prevents the quorum's votes, or all validators restart in it, rows of its last slots are open from a minute later until the chain runs.

**Remains.** A block of the last minute, for which the main job would have to wait for the slowest region of a quorum; slots before version 4; and the outcomes in streams of blocks and statements, and in positions.
`a_recent_receipt_needs_the_proof_of_a_quorum` is expected to fail.

## Streams and positions

**Fix.** The same rule now covers each part of a stream of blocks or of a statement, accounts and positions. Before version 4, such a part waits until every endpoint was asked for configurations: streams never did that, so one retired validator sufficed beside honest listed ones.
Tests: `old_outcomes_in_a_stream_need_the_proof_of_a_quorum` and `every_endpoint_is_asked_for_configurations_before_old_outcomes_of_version_3`. Accounts and positions have no test of their own.
The first version confirmed only a part's last proof. A model tester then hid three payments with a forged head before a true end frame. Every proof of a part is now confirmed: `a_true_end_does_not_confirm_a_forged_proof_of_old_entries`.

**Cost.** As for receipts. A read through the last slots of a halt fails from a minute later if those have no quorum's votes ([KB1018](kb1018-reads-fail-in-a-long-halt.md)). Observers execute the blocks, and are exempt.

**Remains.** Fresh blocks, and slots before version 4. By reading, "fresh" is not limited to the set's last minute: retired keys can co-sign a true header, if the remaining validators' signatures complete their old quorum.
A client that has never asked for configurations then accepts their outcome for it. The commands ask at their start.
A fresh slot's proof also covers a statement's head and an account's totals, so it can hide older payments: the tester's script still gets an empty statement without `--to`, 25 s after the retirement.
Requiring a quorum whenever a part starts at an old slot would close that. It was not built: most reads end with such a part, and would then depend on prompt quorum votes, also at observers and in an overload.
