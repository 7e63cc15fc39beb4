# KB49: the creditor's statement proved a paid row unpaid

**Found by** a model tester. For a file without `debtor_member`, `verify creditor.jsonl --unpaid` read the row as the creditor's payment to itself, and printed `not_paid`.

**Cause.** The default debtor was the statement's member, whom the claimant chooses.

**Fix.** The debtor comes from the column, `--member` or the configured key, as in `transfer submit`. With `--genesis` there is no default.

**Test.** `an_option_without_effect_and_a_row_without_debtor_are_refused`. The tester's script passes.

**Cost.** An auditor with `--genesis` passes `--member`.
