# KB1018: in some halts, anchored statements and positions were unreadable after a minute (partly fixed)

- **Found by** a model tester, as a bug of [KB13's fix for streams](kb13-retired-keys-prove-expiry.md). About one crash in nine left the last slot with only `f + 1` execution votes. From 60 s on, `statement`, `reconcile` and `positions` exited with 3 until the chain ran, without any row, also for slots and cycles that are anchored.
- **Cause.** A validator proved a statement's head, and a state, only by its last slot. Retired keys give the same responses with any outcome, so the client refuses those.

| Read | Fix | Test |
|---|---|---|
| Blocks | A range needs the quorum only for its own last slot | `a_range_of_old_blocks_needs_no_quorum_for_the_slots_after_it` |
| A closed cycle | The client asks with `max_slot` for the state of four slots earlier, and then of a window earlier | `max_slot_selects_an_earlier_state`; the client's part has only the tester's script |
| A statement | A validator also proves the ends of the last two periods, so the slots through them are released | `a_statement_has_a_part_that_ends_with_one_of_the_last_periods` |

- **Remains.** A read through a slot without a quorum's proof fails, as a receipt of it does, and one without an end is such a read. A restart loses the votes of the whole last window, so a statement or a cycle can then fail if it ends in the last two periods. Validators of release 0.5.0 offer no earlier proof: `a_statement_releases_its_anchored_slots_in_a_halt_without_a_quorum_of_votes` is expected to fail for such a one.
- **Cost.** Up to two more proofs in a statement that reaches the tip, and one every period for a follower. Each cycle read in such a halt takes up to two more requests.
