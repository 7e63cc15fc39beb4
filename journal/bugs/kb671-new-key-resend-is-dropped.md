# KB671, KB673 and KB480: a pending transfer did not know its key

- **Found by** model testers of 0.5.0.
- **Showed as** three faults at the retirement of a member's old key:
  - KB671: a body that was signed again with the new key got `pending`, and was dropped with its first copy.
  - KB673: all of the member's pending transfers became `unknown`, although those of the new key were paid later.
  - KB480: the consensus thread verified the member's whole backlog again, for 3 s.
- **Cause.** Nothing recorded which key had verified a transfer. The table attached a copy by its body alone, and dropped by member.
- **Fix.** A run records each transfer's key at its admission (`mempool/src/signers.rs`), and the table and the backlog drop by that key.
  A copy with the current key is queued beside one with another key. The recovery keeps each signature of a body, since renewals log them in any order.
- **Options.** Replacing the old copy needs a search of the queues, the sealed batches and the WAL. With both queued, the later one is a `duplicate` at worst.
- **Tests.** `a_retirement_keeps_exactly_the_bodies_that_were_submitted_with_the_new_key` (200 seeds of bundles, single transfers and restarts) and `a_retirement_verifies_no_signature_again`.
- **Cost.** While a member has two keys, its origin verifies each new run a second time, in the API's threads.
- **What remains.** Batches that are already in the pools when the key is retired are still verified again by the validators that select them. The credit bounds those.
  `the_validity_of_a_pooled_batch_after_a_retirement_needs_no_verification` is its expected failure; [the user test](../release-user-test.md) has the attempt.
