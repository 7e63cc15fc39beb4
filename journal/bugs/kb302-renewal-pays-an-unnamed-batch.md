# KB302: `--previous-date` paid a file of release 0.1.0 again

**Found** by a model tester. Release 0.1.0 paid a file without ids or a name. Over 3.125 windows later, `transfer status` with a `--batch-id` and the first date reported its rows as `expired`, and their renewal paid them again.

**Cause.** `check_unnamed_batch` found the receipts, but discarded those before the horizon of the new date. The other searches start from `--previous-date`. `status` made no such check.

**Fix.** A renewal makes the check under both dates, each with its own horizon. `status` uses the same search, and reports an `expired` or `unknown` row that it finds as `indeterminate`: equal content does not prove that it is the same payment.
Deleting the horizon was rejected, because a recurring file would need `--reuse-ids` forever, which disables other checks.
`--reuse-ids` skips the check in a renewal too. It states that the row is a separate payment, which can have the same first date as the unnamed one, so a check from that date on would refuse its renewal forever.
The option's limit to uses before the first date concerns the row's own id, which is still searched.

**Tests.** `a_renewal_finds_a_payment_without_a_batch_id_since_the_horizon_of_its_previous_date` and `a_lookup_names_the_payment_of_an_equal_row_without_a_batch_id`.

**Cost.** On a network that began with protocol version 1, a renewal or `status` takes one more lookup for each row of a batch with an unpaid row. For a separate, equal payment, only `submit --reuse-ids` reports `expired`.
