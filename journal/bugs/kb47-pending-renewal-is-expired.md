# KB47: a row whose renewal was pending was `expired`

A model tester renewed a row in a halt. Under its first date it was `expired`, with exit status 1, and after the halt it was `finalized`.

**Cause.** The commands counted a later use as the row once it was paid, but not while it was open.

**Fix.** Before it sends a renewal, `submit` appends its deadline to a record in `state_directory` (KB10). A row is `expired` only with an absence certificate for each recorded deadline, and `pending` until then.

**Option that failed.** Believing a validator's `pending` lets one liar keep an expired row at exit status 3 for ever.

**Without the record.** Both clients ask every listed validator about an expired row's id. If one states `pending`, they wait for eight proved slots and ask again, which finds the paid renewal. If those slots are over 5 s late, the row is `pending`.
A liar thus costs a lookup 2 s, and keeps a row open only during a halt. A hung listed validator adds its timeout to a lookup with expired rows.
Tests: `a_pending_renewal_from_another_machine_keeps_its_row_open`, `a_false_pending_status_does_not_keep_an_expired_row_open`, and Python's `test_a_pending_id_keeps_an_expired_transfer_open_only_in_a_halt`.

**Limit.** A renewal that is at an unlisted validator, or signed and not yet delivered, changes no answer that this client receives, so no client can see it. One that a listed validator holds through eight blocks, because it is cut off or has a long queue, gives the liar's answers.
Only the signed body would distinguish them, and validators do not serve pending bodies. In both cases `expired` is true of its date, and a renewal from this machine pays nothing twice.

Test: `a_recorded_renewal_is_pending_and_then_finalized_under_the_first_date`. The tester's script passes. Cost: a renewal that was recorded and never sent keeps its row `pending` until its deadline.

A model tester showed the same limit with a listed validator that holds the renewal and is down during a halt.
