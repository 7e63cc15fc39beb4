# KB303: `transfer submit` reported `expired` after a paid renewal

**Found** by a model tester. A run waited across its row's deadline, because its validator was down. Another machine renewed and paid the row. The first run then printed `expired`, and its repeat `paid_after_date`.

**Cause.** The status combined the new absence certificate with the search from before the submission.

**Fix.** After its last chunk, the run searches its expired rows again, as `status` does. So it does for rows that the ledger skipped for a use under another date, if their deadline has passed: until then that use excludes any other.
If the search fails, those rows are `indeterminate`, and the results of the others are still written.

**Tests.** `a_submission_that_outlasts_its_deadline_finds_the_renewal_of_another_machine` and `an_expired_row_is_open_if_the_search_after_its_submission_fails`.

**Cost.** Only a run with such a row waits for eight more slots and one search. If the chain halts meanwhile, it exits with 3.
