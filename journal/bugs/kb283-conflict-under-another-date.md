# KB283: other content under another date was reported as `conflict`

**Found** by a model tester. With `--reuse-ids`, a recurring id with a new amount was `conflict`, which means a use under the row's own date. The reason named no date. Two dates that are pending together did the same.

**Cause.** `Resolution::Conflict` dropped its receipt, so the commands worded it without the verdict function.

**Fix.** It carries the receipt and the applied transfer, and the commands decide it as they do a duplicate. The row is `id_in_use` with the other date, or `conflict` with the fields that differ.
A further lookup was rejected: it can fail, or find another use, after the outcome is proved.

**Test.** `a_sent_row_is_a_conflict_only_if_the_other_content_has_its_date`.

**Cost.** Rust programs match `Resolution::Conflict(_)`.
