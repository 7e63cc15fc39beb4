# KB305: a file of release 0.1.0 was paid again while its lookup was `indeterminate`

**Found** by a model, as a lead from the code. It was reproduced on the mock, with validators that answer `indeterminate` for the paid id.
On four healthy validator processes, a row that was paid under its unnamed id after the switch was paid again under a batch id 1.5 windows later; it is now refused.
By the code, a payment before the switch has a permanent index entry, so only a faulty or lagging validator hides it, while the others fail.

**Cause.** `find_unnamed_payments` made a plain lookup, and took every answer without a receipt for "unpaid".

**Fix.** It uses `visit_payments`, the search of a row's own id, which clears an earlier window only by a proof or by `f + 1` validators. If that search is incomplete, `submit` sends nothing and exits with 3, and `status` reports `indeterminate`.
Failing on every `indeterminate` lookup was rejected, because one faulty validator could then stop every batch.

**Tests.** `a_batch_is_open_while_its_payment_without_a_batch_id_is_unreadable` and `a_new_batch_is_sent_at_any_chain_age_despite_one_indeterminate_validator`.

**Cost.** On a network that began with protocol version 1, a batch with an unpaid row takes a second search for earlier uses instead of one lookup for each row. It was not measured.

**Limit.** A first date before genesis plus 1/8 window has no earlier window. Until its deadline, the search is still a plain lookup.

**A regression, repaired.** A model tester's file had an expired, a due and a future row. The search repeated the future row's probes for 60 s, in which the due row could expire. Future rows now have a search of their own; `a_due_row_beside_an_expired_one_does_not_wait_for_the_windows_of_a_future_one` failed without that. `transfer status` of such a file still waits once for its timeout, as before this fix.
