# KB1070, KB1072, KB1073: many returns took gigabytes or minutes

Found by a model tester. No release had claims. The figures after the fixes are single runs of its scripts, with a dev build on two cores.

| Id | Load | Before | Cause | Fix | After | Test |
|---|---|---|---|---|---|---|
| KB1070 | 10,000 returns that share only their `OrgnlUETR`, or only their `OrgnlTxId` | Over 4 GB | Each combination of sequences copied the shared one | A summary for each sequence, and only a total for each combination | 239 and 154 MB, all paid | `test_the_memory_of_returns_that_share_one_identifier_is_linear` |
| KB1072 | 15,000 single returns of one payment | 1,276 MB | A round's requests and receipts were charged only after it | A round reserves first, and all messages look up at most 32,768 keys at once | 363 MB | `test_thousands_of_single_returns_of_one_payment_are_paid_together` |
| KB1073 | 10,000 returns, of which the amount covers 100 | 1 paid, and the rest `PDNG` for minutes | Each summed all earlier ones in every round | It sums prefixes of growing length, and stops at the first without room | 100 paid and 9,900 `AM05` in 20 s | `returns_beyond_their_limit_read_only_the_first_ones` |

**Open, of KB1072.** Each single message still reads all claims of its payment, so most exceed the memory budget and get `PDNG`: 921 of the 15,000 were paid in two rounds. The test above is expected to fail for that, after it has checked the memory.
A view that the messages share was not built: it changes the state on which every decision rests.
