# KB506: with dated ids, a re-dated resend was paid again

- **Found by** reading the manual, and shown by a model tester.
- **Cause.** The settlement date is part of a dated id.
- **Fix.** A gateway with `dated_ids_from` [claims](../gateway-claims.md) each UETR under the present's two epochs of 36 hours, also for dates before that setting applies. Equal values then get `ACSC`, and others `AM05`. After a rejection the new date is paid, as before.
- **Changed design.** Looking up the other dates proves no absence, and misses two forms that meet in a halt.
- **Open.** A resend that comes over 34 hours later, as from Friday to Monday, can find the claims expired. No dated marker lives longer, and a permanent one for each UETR is a permanent id.
- **Tests.** `test_a_uetr_is_one_payment_under_any_date`, `test_forms_that_meet_in_a_halt_are_paid_once`, and the expected failure `test_a_form_that_follows_days_later_is_paid_once`.
- **Cost.** Two markers and one slot for each such payment.
