# KB1066 and KB1068: a rejected form got `ACSC` once the epochs had advanced

Found by a model tester. Both are gaps in the fix of [KB947](kb947-rejected-form-is-confirmed.md).

| Id | The form was | Cause | Fix | Test |
|---|---|---|---|---|
| KB1066 | `DT01`, with an expired dated id | An expiry has no slot to compare with the correction's | It keeps its rejection if it has a claim from before that payment, which is not withdrawn | `an_expired_form_keeps_its_status_while_the_epochs_advance` |
| KB1068 | `AM04`, and later cancelled | That cancellation uses a retry's id, and its slot follows the correction | The slot is that of the id's own use | `test_a_form_that_was_over_the_cap_stays_rejected_after_its_cancellation` |

**Remains.** An expired form whose own claims have expired, after 34 hours or more, is a resend of its correction while that one's claims last. An expiry leaves nothing on the chain, so it then equals a first resend under an old date, for which `DT01` would be false. `an_expired_form_keeps_its_status_after_its_claims_have_expired` is expected to fail.

**Cost.** One more lookup for each round that finds a rejected id.
