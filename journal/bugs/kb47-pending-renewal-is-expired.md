# KB47: a row whose renewal was pending was `expired`

A model tester renewed a row in a halt. Under its first date it was `expired`, with exit status 1, and after the halt it was `finalized`.

**Cause.** The commands counted a later use as the row once it was paid, but not while it was open.

**Fix.** Before it sends a renewal, `submit` appends its deadline to a record in `state_directory` (KB10). A row is `expired` only with an absence certificate for each recorded deadline, and `pending` until then.

**Option that failed.** Believing a validator's `pending` lets one liar keep an expired row at exit status 3 for ever.

**What remains.** A machine without the record says `expired` while the renewal is open, which is true of that date, and `paid_after_date` afterwards. It never confirms the row, and a renewal from it pays nothing twice.

Test: `a_recorded_renewal_is_pending_and_then_finalized_under_the_first_date`. The tester's script passes. Cost: a renewal that was recorded and never sent keeps its row `pending` until its deadline.
