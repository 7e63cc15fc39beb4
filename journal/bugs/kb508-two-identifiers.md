# KB508: one payment was paid under its UETR and under its `TxId`

- **Found by** reading the manual, and shown by a model tester.
- **Cause.** The id is the strongest identifier that a form states.
- **Fix.** A transaction with a `TxId` [claims](../gateway-claims.md) it, with its `EndToEndId`, date, amount and accounts. A later form whose stated identifiers do not differ, and whose values are equal, gets the first one's `ACSC`. Any other is a distinct payment, and is paid.
- **Open.** Forms that share only the `EndToEndId` are both paid: joining them was built, and confirmed distinct payments (KB831). The claim lasts for at least 18 hours, and to 57 hours after the start of the settlement date.
- **Tests.** `test_a_payment_may_gain_or_lose_an_identifier`, `test_distinct_payments_may_share_their_weaker_identifiers`, `test_generated.py`, and the expected failures `test_forms_that_share_only_their_end_to_end_id_are_paid_once` and `test_a_form_that_follows_days_later_is_paid_once`.
- **Cost.** One marker and one slot for each payment with a `TxId`: the median went from 168 to 431 ms on a devnet.
