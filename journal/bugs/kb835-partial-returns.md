# KB835: only about 25 partial returns of one payment were paid at once

- **Found by** a model tester of the [claims](../gateway-claims.md). Release 0.5.0 paid all, and checked no sum.
- **Cause.** All returns competed for one number, and each waited for the outcome of the one before it.
- **Fix.** A claim states its amount, so a return passes open ones while the limit covers them all. The returns of one gateway take consecutive numbers in one round. The gateway keeps its recent winners, and reads ahead for others'.
- **Tests.** `many_partial_returns_take_few_blocks` counts blocks. `test_many_partial_returns_of_one_payment_are_paid_within_the_timeout` was an expected failure with 20 returns in 2 s, and now has 200 in the default 20 s. `test_partial_returns_of_one_payment_take_few_slots` restores the first case: its 20 returns may use 8 slots, which are 2 s, and a loaded machine adds only empty ones. With one claim a round it used 20.
- **Cost.** A dated claim of a return has 80 more bytes. If the limit does not cover all known claims, each return reads those before it, so the work of `n` returns grows with `n²`.

Returns with an `OrgnlUETR` and an `OrgnlTxId`, one run each, on a dev build whose devnet had three cores, before [KB949](kb948-faults-of-the-ordered-claims.md) made it linear for returns that fit:

| Returns | Sent as | Seconds until all were `ACSC` |
|---|---|---|
| 200 | One message | 1.3 |
| 200 | Single messages to two gateways | 3.6; 9.3 before the gateway kept its winners and read ahead further |
| 1,000; 2,000; 3,000 | One message | 2.5; 4.8; 9.0 |
| 10,000 | One message | Only one was paid within the timeout |
