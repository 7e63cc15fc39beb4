# KB1061 and KB1062: a new `--batch-id` could not be paid

- **Found by** a model's review, as a lead, and shown by the tests below. Both gave exit status 3 on every run.

| Id | Cause | Fix | Test |
|---|---|---|---|
| KB1061 | On a chain that has switched to version 4, each new name searched the headers of nine days ago, only to learn that they follow the switch. That failed if no listed validator had them | The proof of the switch has a certified header. If that precedes the horizon, nothing is read | `a_new_name_needs_no_history_long_after_the_switch` |
| KB1062 | The rows were looked up before anything had migrated the member. With a statement over `max_history_transfer_count`, they were `indeterminate` | The migration comes first | `a_new_name_migrates_a_member_whose_statement_is_too_long_to_search` |

- **Still refused, with status 3.** A name within nine days of the switch needs that history. So does a member without a migration marker: only the last slot of version 3 proves that it had no transfers. A test of that case failed before the fix, and its cause is unchanged.
- **Cost.** One lookup of the migration marker for each debtor.
