# KB166: a paid row was told to take a new id

**Found** by a model tester, without any fault. A row was `id_in_use`, because an older payment had its id. The bank later paid it with `--reuse-ids` and a new date. A repeat under the first date named only the older payment and advised a new id, which paid the row again.

**Cause.** As in KB118 and KB160, a row was declared unpaid after an incomplete search, and nothing tied that verdict to the search. Four gaps remained:

- Only a row with an absence certificate got the wait of KB47 and the search of the current window. One that a receipt excludes got neither.
- That window was searched without a deadline, so any receipt ended the lookup, also an older one from a validator that lags or lies.
- A window without an answer only added a sentence to the advice, and an older receipt counted as its answer.
- The same machine's later submission of the id was ignored while it was pending, unless it was a renewal.

**Fix.** `decide_status` now requires a complete search for each of `paid_before_date`, `paid_after_date` and `id_in_use`. Both clients first wait for a current block, and probe every window through its timestamp, so the current window is no special case.
A window is answered by an absence certificate, `f + 1` statuses, the receipt of a use in it, or the debtor's statement. Otherwise the row is `indeterminate`, and its reason advises only a repeat. The commands also keep a row open while a deadline in their date record is.

| Rejected | Why |
|---|---|
| Only widening the condition for the current window | It leaves the other three gaps |
| Never advising a new id | The ledger skips the old id for 72 hours, and a later separate payment prevents a renewal for ever |

**Tests.** `following_every_advice_pays_nothing_twice` is a seeded bank with three payments under one id. It repeats earlier commands on two machines, in halts and with faulty validators, and does what each reason says. An advice that it cannot parse fails it. Before the fix it reproduced the tester's sequence in seed 22. One run after it followed 108 advices of all four kinds.
`repeats/other_uses.rs` has the gaps, `verdict_cases.json` the rule, and Python's `test_an_expired_transfer_in_the_second_window_after_a_use_gets_a_definite_status` the sequence on a devnet. With the commands on a devnet, the repeat was `id_in_use` before the fix, and `paid_after_date` with both uses after it.

**Cost.** Those three statuses take eight more slots, and are `indeterminate` in a halt. Each unpaid row needs one more probe. A command that finds a use reads the debtor's statement for up to two windows after it, or longer if skipped repeats extended the id's retention.
