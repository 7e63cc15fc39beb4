# KB831 to KB838: faults of the first claims

- **Found by** a model tester of the [claims](../gateway-claims.md), before their release. None needed a fault.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| KB831 | 100 transactions with equal values and different identifiers got 100 `ACSC` for one debit | A form was compared only with the paid one, which lacked its kind of identifier, and nothing recorded the match | Forms must share a `TxId` or `RtrId`; an `EndToEndId` no longer joins any. One must have all identifiers of the other. A form that adds one must win a binding, which later forms are compared with. Two transactions of one message are never joined | `test_a_payment_has_one_resend_for_each_identifier_that_it_lacks`, `test_no_transaction_is_a_resend_of_another_in_its_message` |
| KB832 | A return without its `OrgnlUETR` was paid again | It claimed only its strongest identifier | It claims each, and its `RtrId` as a reference | `test_a_return_may_gain_or_lose_its_uetr` |
| KB833 | The return of another payment with a recurring `TxId` got `AM05`. A rejected dated return got `DS02` under a new date | The original was named by member and `TxId` only. A rejection was shared across dates | The name has the `OrgnlEndToEndId`, date and amount too. A rejection is shared only within a date | `test_the_returns_of_payments_that_share_a_transaction_id_are_all_paid`, `test_a_rejected_return_is_paid_under_another_date` |
| KB834 | The fourth payment of one reference, amount and account was paid again without its UETR | It had given up after three claims | After the first claim, the name includes the hash of all values | `test_the_fourth_of_similar_payments_may_lose_its_uetr` |
| KB835 | Of 100 partial returns of one payment in one message, 27 were paid within the timeout, and the others were rejected or pending. 0.5.0 paid all | Each waits for the outcome of the one before it | [Claims state their amounts, and returns take their numbers at once](kb835-partial-returns.md) | `test_many_partial_returns_of_one_payment_are_paid_within_the_timeout` |
| KB836, partly open | With permanent ids, the id of a recognized resend stays unused. It can pay other content. After a command had cancelled it, a pacs.028 gave `DS02` | Only a payment or a cancellation can use a permanent id | The pacs.028 reads its [alias](kb836-unused-id-of-a-resend.md). The rest stays | `test_the_uetr_of_a_recognized_resend_pays_no_other_content`, an expected failure |
| KB837 | One in 700 pairs of concurrent partial returns got `AB03` twice | Each won one of the two epochs, and waited for the other | A return wins its first claim before it submits its others. Two forms of one payment could still meet so, which is [KB940](kb940-claims-deadlock.md) | `test_partial_returns_that_meet_at_two_gateways_are_both_paid`; the race is not deterministic |
| KB838 | A distinct payment in another version stayed `PDNG`, with "the id was paid" | It shared only its `EndToEndId` with a paid one, and could not be compared | Such payments share no claim. With an equal `TxId`, the text names the paid id and both steps | `test_a_payment_has_one_resend_for_each_identifier_that_it_lacks` |

- **What remains of KB831.** A payment that equals an earlier one in `TxId`, date and all values, and only adds or omits a UETR, is taken for its resend. Nothing distinguishes the two.
- **Cost.** A return has up to four markers. A resend that adds an identifier takes one more slot. Equal payments in one batch take up to four.
