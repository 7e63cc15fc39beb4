# KB412: resubmissions to validators that state no window

- **Cause.** The stated window [replaced the client's retry budget](../client-failover.md#one-flow-control). Release 0.4.0 states none, so a client keeps up to 4 MiB open there, and resends that after each failure.
- **Effect.** With saturated validators that freeze in turn, 5,400 transfers cause 13,082 resubmissions, where the budget kept them under a fifth. No answer is wrong.
- **Tried.** Nothing. The remedy is a smaller default window that follows the receipts, which is the second estimate that the change removed. The upgrade steps put the validators first.
