# KB507: one payment could be returned twice, or for more

- **Found by** reading the manual, and shown by a model tester with a regenerated `RtrId`.
- **Cause.** Each `RtrId` is its own id, and returns were not compared.
- **Fix.** The returns of one `OrgnlUETR` take consecutive permanent [claims](../gateway-claims.md); those of one `OrgnlTxId` take dated ones. A return is paid if all earlier ones are rejected, or if the paid ones and it fit its `OrgnlIntrBkSttlmAmt` and `CompstnAmt`. Otherwise it gets `AM05`, and a first one `AM12`.
- **Open.**
  - A first return that states no original amount is not limited. A member may not look up another member's id, and finding the payment in its own statement would read all of it.
  - A partial return that is resent with a new `RtrId` is paid again while the sum fits. It equals a second partial return in every value, so refusing it would refuse two halves.
  - Returns that 0.5.0 paid, and those that state neither identifier, are not counted.
- **Tests.** `test_returns_never_exceed_their_payment`, and two expected failures beside it.
- **Cost.** One slot and one permanent id for each return, and a round for each earlier return of its payment. A second partial return must state the original amount.

**Why neither can be fixed.** A regenerated `RtrId` and a second partial return of the same amount are the same bytes. Refusing both is the only other rule, and `test_many_partial_returns_of_one_payment_are_paid_within_the_timeout` then fails by its definition, since its returns differ in nothing else.
A return need not name its payment's ledger id, which can be a dated id of an unstated date, or be in no statement if that payment took another route. So no read proves its amount. Refusing a return without `OrgnlIntrBkSttlmAmt` would refuse valid full returns that 0.5.0 pays, and would limit nothing, since the hub states that amount too.
