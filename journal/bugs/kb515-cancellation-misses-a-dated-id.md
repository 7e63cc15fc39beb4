# KB515: `cancel` printed `cancelled` for a reference that was paid under its dated id

**Found** in a model's review. A program pays under `make_dated_id(date, reference)`, or a bank passes `--ledger-ids` with a UETR. The command cancelled the reference's permanent id.

**Fix** (`aliases.rs`). Before it cancels, the command looks up the dated id of the row's date, and of that day's start; without a date, of each day in the deduplication window. If one is paid, the row is `rejected`, and the reason names both ids. The other rows are cancelled.

**Rejected.** Refusing the whole file, which was built first: it delays an urgent cancellation. Cancelling the dated id too: it may be another payment, and is unusable outside its range.

**Tests.** `a_reference_that_is_paid_under_its_dated_id_is_not_cancelled`. `a_row_beyond_the_quota_is_open_and_can_be_cancelled` had this very case, and now cancels by the UUID.

**Cost.** One or two more keys to look up for each cancelled row.

**A dated id of another time.** Only its first six bytes depend on the time. So the command also reads the debtor's statement from one window before the date, and compares the other ten. Test: `a_reference_that_is_paid_under_the_dated_id_of_another_date_is_not_cancelled`.
A cancellation can be urgent, so that read ends after 100,000 transfers or 5 s, which is its cost, and a failure prevents nothing.

**Remains.** A payment beyond that read, as a model tester showed for a member with more transfers; a return's id; and a payment that comes later. An open status after an incomplete read would leave such a member, or any during an outage of the cold stores, unable to cancel a reference.
The libraries take ids, not references. `a_paid_reference_is_not_cancelled_while_the_statement_is_unreadable` is expected to fail.
