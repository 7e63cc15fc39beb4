# KB524: a state with many members and cycles exceeded a peer message

**Found by** a model, in a review of the size limits. It was a documented limit: with thousands of members and over about 30 cycles in all currencies, no validator served its state, so an empty disk had to replay all blocks.

**Cause.** A sync message has 512 bytes for each member's account, and the totals can take 15 kB.

**Options.**

- A limit of 15 kB a member lets every faulty peer send 150 MB unasked at 10,000 members, which decodes to 12 times as much.
- Parts of the encoding would need the same room for a false state, since nothing can be checked before the last one.
- Parts by member, each with a Merkle path, could come from several peers. They need a second layout of the totals.

**Fix.** A state that does not fit is sent without its totals, from a saved state that the sender can read again. `schedule_hash` proves the number of currencies, cycles and members, so the receiver knows the exact shape of what is missing.
It then asks the same peer for nine columns at a time, which always fit, and checks the whole against `statements_root`. False totals take no more memory than true ones, and get their sender banned. Observers do the same.

**Release 0.5.0** refuses a state without totals as it refuses any false one, without a ban, and replays blocks as before. It never sends such a state, and so is never asked for parts.

**Scheduled amendments.** Many large ones could still exceed the message, for one window. A validator now answers 503 to a change of over 1 KiB while earlier ones are scheduled, if all would take over half of one amendment's room. `submit` repeats it.
`approve` cannot decide this, since it depends on the time of the submission. Smaller changes never wait, so that no revocation does.
The tests are `the_state_fits_in_a_sync_reply_beside_a_full_block_whatever_is_admitted` and `a_large_change_waits_for_an_earlier_one_and_a_small_change_does_not`.

**What remains.** A faulty validator can include approved changes early, and small ones can each carry a large validator set or large directory entries. A state sync then waits for at most one window, while range sync continues.

**Test.** `a_state_that_exceeds_a_message_is_synced_in_parts`, with 3,000 members and a first source that forges the totals. The observer's loop over the parts has no test of its own.

**Cost.** The sender reads its saved state once for each of up to 32 parts. A faulty one can delay each part by 5 s, once; range sync continues meanwhile.

`the_state_fits_in_a_sync_reply_whatever_a_faulty_proposer_includes` is expected to fail: the sixth of the largest changes exceeds the message.
