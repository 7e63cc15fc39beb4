# KB1018: in some halts, statements and positions are unreadable after a minute (open)

- **Found by** a model tester, as the cost of [KB13's fix for streams](kb13-retired-keys-prove-expiry.md). About one crash in nine left the last slot with only `f + 1` execution votes. From 60 s on, `statement`, `reconcile` and `positions` exited with 3 until the chain ran, also for slots and cycles that are anchored.
- **Cause.** A validator proves a statement's head, and a state, by its last slot, and the client cannot ask for an earlier proof. Retired keys give the same responses with any outcome, so the client refuses them.
- **Partly fixed.** A range of blocks needs the quorum only for its own last slot: `a_range_of_old_blocks_needs_no_quorum_for_the_slots_after_it`.
- **Why the fix stays.** Without it, retired keys make a command verify a false statement. This refusal ends with the halt.
- **A possible fix,** not tried. A validator whose last slot has no quorum's votes proves by its latest stored state that has.
- **Test.** `a_statement_releases_its_anchored_slots_in_a_halt_without_a_quorum_of_votes` is expected to fail.
