# KB948 and KB949: further faults of the claims

- **Found by** a model tester of the [ordered claims](kb940-claims-deadlock.md), without any fault. No release had them. Its scripts pass, and the tests are in `test_claims.py`.

## KB948: paid twice, or a false status

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `TxId` recurred after a recognized resend, and both forms of the later payment were paid | The waiting form followed the old alias of an id that was about to pay other content | It waits for an unused id whose alias differs from it | `test_an_alias_does_not_hide_a_later_payment_under_its_id`, `reused_references_pay_nothing_twice` |
| A resend was paid again in a batch with other content under its first form's id | Any transaction with that id counted as its sibling | A sibling has the same claim and values too | `test_other_content_under_the_first_forms_id_is_no_sibling`, and the same model test |
| A payment that arrived seconds before the range of its dated id was paid without claims, and again without its UETR | Its claims were omitted, but its body was repeated | It gets `PDNG` at once, and nothing is submitted | `test_a_dated_payment_before_its_range_is_not_submitted`, which does not cross the start of a range as the script does |
| A reused `RtrId` blocked all returns of the second payment | Whatever a winner's id had paid was counted | It counts only with the claim's amount, and unless its details name another original | `test_a_reused_return_id_does_not_count_for_the_other_payment` |
| Five returns with five UETRs got `ACSC` for one debit | Only a reference needed a binding | Every claim does, and a lost binding holds for all claims | `test_a_return_has_one_resend_for_the_uetr_that_it_lacks` |
| A pacs.028 gave `DS02` for a paid return | An invalid resend left its claim open, so its successor cancelled the id | A form that cannot be compared writes an alias too | `test_an_invalid_resend_of_a_paid_return_is_never_rejected` |
| An invalid resend of a corrected payment got `FF01` | The error changed the hash that names its narrow claim | After a schema violation, a form that needs that hash is `PDNG` | `test_an_invalid_resend_of_a_corrected_payment_is_not_rejected` |
| A replayed return changed from `ACSC` to `AM05` | The sibling's rejection ignored its alias | An alias states whether it came with `ACSC` | `test_a_batch_with_both_forms_of_a_recognized_return_keeps_their_statuses` |
| A lead, not run: forms without a date shared no claim across midnight | Each claimed under the present date in UTC | For 18 hours it claims under the previous date too | `two_forms_without_a_date_share_a_claim_across_midnight` |

The tester proposed for [KB947](kb947-rejected-form-is-confirmed.md) that a withdrawn claim never counts. That was reverted before a run: a resend in another version finds the paid form only there.

## KB949: the cost of many returns

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Of 8,000 partial returns in one message, one was paid | Each read all earlier claims in every round | A round sums the claims once, and a return that fits reads none. The 8,000 take 3.2 s | `test_the_largest_message_of_partial_returns_is_paid` |
| Each shuffled resend of paid returns took a permanent id for each | One transaction skipped the claims of the others, which then took new numbers | A transaction whose claim was skipped submits none | `test_resends_of_partial_returns_take_no_quota` |

- **Cost.** A schema violation gets `PDNG` instead of `FF01` if an earlier transaction has its reference, or if it is a second return. A lookup of paid returns decrypts them.
- **Leads, not run.** A batch of thousands of returns that exceeds its limit still takes `n²` steps. A resend in another version of the message may miss a paid form that has only a narrow claim.
