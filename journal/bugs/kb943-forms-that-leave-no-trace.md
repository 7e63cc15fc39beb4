# KB943 to KB945: a form left no trace for the next one

- **Found by** a model tester of the [claims](../gateway-claims.md), without any fault. No release had them.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| KB943 | After four attempts were rejected, each with a new UETR, the fifth was paid, and paid again without its UETR | It had given up its claim after four distinct winners | It gives up only if one of those with its values is paid, which a form without a UETR then matches. Otherwise it claims, and a batch takes its numbers at once | `test_a_payment_may_lose_its_uetr_after_many_rejected_attempts` |
| KB944 | A batch that replayed a payment and its recognized resend paid again | Two transactions of one message count as distinct, and nothing recorded the earlier `ACSC` | The alias is a claim: either the paid id or the id itself wins it. A transaction that passes a sibling must win it for itself | `test_a_batch_with_both_forms_of_a_recognized_resend_pays_nothing`, and the replay in `claim_model` |
| KB945 | A pacs.028 gave `DS02` for a paid UETR under a second date | A form with that date and other values had cancelled that date's id | Such a form proves the alias before it cancels, and a pacs.028 reads the alias of a cancelled id and answers `PDNG` | `test_a_status_request_does_not_reject_a_cancelled_form_of_a_paid_payment` |

The tester's scripts pass, and each test fails on the earlier build.

- **Cost.** A recognized resend takes one more slot, and so does a sibling. A pacs.028 of a cancelled id takes one more lookup.
- **Leads, not reproduced.** The absence of an alias has no proof, so a pacs.028 trusts the validators that a lookup asks. A gateway that crashes between a resend's claim and its alias leaves an id that a later return cancels without an alias. The paid one of KB943 matches no form if it differs in `InstdAgt` or in an element of the group header, which the narrow claim does not hash.
