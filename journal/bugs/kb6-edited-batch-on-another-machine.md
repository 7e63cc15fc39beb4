# KB6: an edited batch without ids was paid again from another machine

A model tester corrected a paid row of a file without ids, and submitted it with a later date from a machine without the batch's record. The row was paid again. **This is partly fixed.**

The search of the debtor's statement began at the file's date. It now begins at the horizon, like the search for ids, unless `--reuse-ids` is given.

**What remains.** An original that was paid before the horizon, or that is still pending from another machine, cannot be seen: no proof exists that something is not pending. Rows with ids, or a shared `state_directory`, avoid both.

Test: `an_edited_batch_with_a_new_date_is_refused_without_a_local_record`. The tester's script passes.

**Cost.** Each new batch reads at least three windows of its debtor's statement, nine days by default. With 603,000 transfers in it, in the set-up of KB3:

| Client | 1 row | 1,000 rows | 200,000 rows |
|---|---|---|---|
| 0.3.1 | 0.27 s | 0.50 s | 15.7 s |
| New | 2.3 s | 2.5 s | 22.7 s |

That is about 300,000 transfers of the statement a second. A statement of days, or from a cold store, was not measured.

**Why the rest stays open.** An original that is signed on another machine, and not yet in a block, changes no answer that this machine can request: its ids derive from content that the edited file lacks. The ledger cannot refuse it either, since a body does not name its batch. No fix is possible for that case.
For the same reason, a paid original can be found only by hashing every transfer of the debtor's statement. From the first slot, that is 4.4 hours for each new batch and year at 150 transfers a second (calculated from the rate above). That is possible, but unusable.
Waiting eight blocks before the search, as for an expired row (KB47), only moves the race: two machines that start together both wait, find nothing and send.
