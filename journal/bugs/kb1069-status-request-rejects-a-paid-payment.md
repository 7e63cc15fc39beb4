# KB1069, KB1071, KB1079: `RJCT` for a paid payment

Found by model testers.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| KB1069 | A pacs.028 rejected a resend whose gateway had crashed | A waiting return cancelled that id, without knowing its payment | It first proves an *abandonment* marker, and a pacs.028 of such an id is `PDNG` | `test_a_status_request_does_not_reject_a_resend_whose_gateway_has_crashed` |
| KB1071 | An invalid resend, with `10,00` or a malformed account, got `FF01` | The error changed the name of its claim | With a `TxId` or `RtrId`, a violation in what that name hashes is `PDNG`, and nothing is submitted | `test_a_resend_with_misread_terms_is_not_rejected` |
| KB1079 | A pacs.028 without the payment's UETR got the rejection of an earlier payment with that `TxId` | A cancellation states no content | It is `PDNG` if the rejection precedes the date that it states | `test_a_status_request_is_open_if_its_reference_was_rejected_before_its_date` |

**Open, of KB1079.** The other payment was rejected on that date or later, or the request has no date. The ledger then equals that of a hub which uses no UETRs and asks about its own rejected payment. `PDNG` for both would keep such a hub polling for ever.
The expected failure is `test_a_status_request_without_the_uetr_does_not_reject_a_paid_payment`.

**Cost.** An abandoned permanent id takes a slot and a permanent id. A hub must correct the messages of KB1071 to get a final status.
