# KB836: the permanent id of a recognized resend stays unused

- **Found by** a model tester of the [claims](../gateway-claims.md).
- **Cause.** Only a payment or a cancellation can use a permanent id.
- **Fixed.** The resend proves an alias in a separate marker. After a command has cancelled the id, a pacs.028 reads that and answers `PDNG`, no longer `DS02`. See `test_a_status_request_does_not_reject_a_cancelled_form_of_a_paid_payment`.
- **Fixed later.** Other values under that id were paid, once, where `AM05` is expected. Every transaction now looks up its aliases first, which is the last remedy below; [KB1067](kb1064-forms-and-their-aliases.md) has the rule and its cost. See `test_the_uetr_of_a_recognized_resend_pays_no_other_content`.

These remedies were worked through, and at first none was built.

| Remedy | Why not |
|---|---|
| Cancel the id after its alias | The commands and a gateway of 0.5.0 would then report a paid payment as cancelled, without anyone cancelling it. That invites a second payment |
| Use the id with a transfer of zero to the member itself, which the ledger accepts | It is a second debit with that UETR in the statement, and in the feed of 0.5.0 |
| Every payment wins its own alias first | A slot and a second permanent id for every payment |
| Every payment looks up its alias first | A request to `f + 1` validators for every payment, and no proof |
