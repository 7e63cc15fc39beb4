# KB47: a row whose renewal was pending was `expired`

A model tester renewed a row in a halt. Under its first date it was `expired`, with exit status 1, and after the halt it was `finalized`.

**Cause.** The commands counted a later use as the row once it was paid, but not while it was open.

**Fix.** Before it sends a renewal, `submit` appends its deadline to a record in `state_directory` (KB10). A row is `expired` only with an absence certificate for each recorded deadline, and `pending` until then.

**Option that failed.** Believing a validator's `pending` lets one liar keep an expired row at exit status 3 for ever.

**Without the record.** Before they report an expired row, both clients wait for eight proved slots, and then need a proof for the window that ends there, which finds a paid renewal (KB166). If a slot is over 5 s late, the row is `pending`.
At first they waited only if a validator stated `pending`. A model tester then got `expired` in a halt while the listed validator that held the renewal was down, and an unlisted holder gave the same. The wait no longer depends on any status.
Tests: `a_pending_renewal_from_another_machine_keeps_its_row_open`, `a_pending_renewal_at_an_unlisted_validator_keeps_its_row_open`, `a_false_pending_status_does_not_keep_an_expired_row_open`, and Python's `test_an_expired_transfer_is_open_only_in_a_halt`.
Cost: 2 s for each command with expired rows, and none is `expired` in a halt. A hung listed validator adds its timeout.

**Limit: no fix is possible.** Take a run in which a row expired and nobody renews it. The promise of failover requires `expired` after some time `T`. In a second run another machine has signed a renewal, whose request is delayed for longer than `T`, or held by a validator that is down.
This client receives the same messages in both runs, so it answers `expired` in both, and the renewal then takes effect. No wait helps, since a renewal can be signed at any later time. A lookup signs nothing, so it cannot make the ledger refuse one.
Believing `pending` or silence would let one faulty validator withhold every `expired`, and would still miss the delayed request. So would believing `f + 1` validators, since none has received it.
`expired` is true of its date, and its advice, a renewal, pays nothing twice: the ledger or the search finds the other one. `a_renewal_that_stays_pending_while_the_chain_advances_keeps_its_row_open` is expected to fail.

Test: `a_recorded_renewal_is_pending_and_then_finalized_under_the_first_date`. The tester's script passes. Cost: a renewal that was recorded and never sent keeps its row `pending` until its deadline.

**With the fix disabled.** Without the wait for slots, the two tests of a pending renewal and Python's test fail with `expired`. Without the record, the last test fails with `paid_after_date`. The test of a false `pending` is a control.

## Protocol version 4

**Fixed.** `expired` is open, with exit status 3, while the id can be used, and `transfer cancel` gives the final answer (I4, I5). The wait for eight slots and the record are deleted.
`an_expired_row_stays_open_until_it_is_renewed_or_cancelled` replaces the expected failure: a validator withholds a renewal while the chain advances, and delivers it after the cancellation.
