# KB890: a row that was commented out was paid again

**Found by** a model tester, as a lead. `#INV-1` is a valid reference, with another id than `INV-1`.

**Fix** (`input/comments.rs`). A CSV row is refused if it starts with more of the markers `#` and `//` than another row does. `#1001` is a usual order number, so a file in which every row has one is paid.
If all rows of a paid file are commented out, the lookup of [KB44](kb44-rewritten-references.md) refuses it. Lookups accept such rows.
A model tester found that `#"#1001"` among rows such as `"#1002"` passed, because the count stopped at the quotation mark. A marker before one is now always refused.

**Rejected.** Skipping such rows, which would silently leave order numbers unpaid.

**Tests.** `a_row_that_may_be_commented_out_is_refused`, `a_paid_reference_is_not_paid_again_without_its_currency_or_with_a_comment_marker`.

**Cost.** A file that mixes `#1001` with other references in its first column must quote them. An unpaid file whose rows are all commented out has the bytes of one with order numbers, and is paid.
