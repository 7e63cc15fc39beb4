# KB1082: `reconcile --compare` called an unpaid row `different`

- **Found by** a model tester, in the unreleased fix of [KB1060](kb1060-retry-of-a-retry-is-unpaid.md). One ordinary retry with the row's members and amount made a row that was never sent `different`, and hid the `extra` payment.
- **Cause.** Every derived id may be a nested retry, and it was paired by members and amount alone.
- **Fix.** It must also have the row's content, in every column of the file.
- **Test.** `a_retry_with_other_content_is_not_taken_for_an_unpaid_row_of_its_amount`, and the tester's script.
- **Cost.** An unpaid row that equals another payment's retry or renewal in all but its id is still `different`.
