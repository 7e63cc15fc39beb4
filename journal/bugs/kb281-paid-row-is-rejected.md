# KB281: a paid row with a distant expiry was `rejected`

**Found** by a model tester. Release 0.1.0 paid a transfer with an expiry 30 days ahead and no date. After the switch to protocol version 2, the same command said `rejected` and exited with 1.

**Cause.** The check that precedes signing ran before any lookup.

**Fix.** On a network that began with version 1, a row that fails that check is looked up. With a receipt it gets the usual verdict. It stays open if a validator holds it or lacks the history, and is `rejected` otherwise. It is never signed.

**Test.** `a_row_with_a_distant_expiry_is_rejected_only_if_it_is_unpaid`, and for the two open results `a_row_that_cannot_be_signed_is_open_if_a_validator_holds_it_or_lacks_the_history`.

**Cost.** One lookup for each such row.

**Limit.** No absence has a proof before the expiry, so `rejected` rests on the answers of the validators that were asked.

**With the fix disabled.** Without the two open results, the second test fails with `rejected`.

## Protocol version 4

**Fixed (T2).** `rejected` is an open status: `PaymentStatus::is_final` is false for it. A payment that cannot be signed is looked up, and only a receipt replaces the refusal.

Tests: `a_payment_that_cannot_be_signed_is_open_unless_it_has_a_receipt`, `an_unproved_status_is_never_definite`.
