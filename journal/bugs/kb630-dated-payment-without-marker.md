# KB630: a member over its quota paid without the date's marker

- **Found by** a model tester. After the quota was raised, a gateway without `dated_ids_from` wrote the marker "permanent" and paid a resend again.
- **Cause.** A gateway with dated ids took `over_quota` for agreement, and cached it. A quota can be raised, and that answer has no proof.
- **Fix.** No marker, no payment: the answer is 503 and names the quota. `/readyz` fails too, and the gateway repeats today's marker every 5 s, since an unready gateway gets no payment that would.
- **Not built.** A marker under a dated id needs no quota, but 0.5.0 would not read it, and would pay again. Exempting markers from the quota changes execution.
- **Test.** `test_a_date_is_not_paid_without_quota_for_its_marker`. It replaces `test_dated_ids_need_no_quota`, which required the bug.
- **Cost.** A member with dated ids needs one permanent id for each date, also when its quota is used up.
