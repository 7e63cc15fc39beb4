# KB412: resubmissions to validators that state no window

- **Cause.** The stated window [replaced the client's retry budget](../client-failover.md#one-flow-control). Release 0.4.0 states none, so a client kept up to 4 MiB open there, and resent that after each failure.
- **Effect.** With saturated validators that freeze in turn, 5,400 transfers caused 13,082 resubmissions, where the budget kept them under a fifth. No answer is wrong.
- **Fix.** Once a receipt comes over a *period* after its transfer's submission, the window is the bytes finalized in the last period, plus 4 KiB, and a request has at most a quarter of it. The period is the last canary's latency plus 750 ms. Validators that state a window are unaffected.

| Variant, in that test on the virtual clock; its limit is 1,080 | Resubmitted |
|---|---|
| The validators' own rule: a lasting backlog cuts spare bytes, which then double | 6,721. Each move found an empty queue, whose timely receipts reopened the window |
| The latency counts from the submission, and nothing doubles | 1,589 |
| The period is 1.25 s until the first canary, and the spare bytes are 4 KiB instead of 8 | 1,463 |
| Only the active validator's receipts count | 1,274. One request held the whole window, so no receipt showed progress, and the bank moved for a stall |
| Requests of a quarter of the window (chosen) | 981 |
| With stated windows | 578 |

- **Cost.** 40,000 transfers, for which full batches need 25 s, take 27 s if the chain needs 2 s for a slot, probably because the first period is too short. It was not run against real validators of 0.4.0.
