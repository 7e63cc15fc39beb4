# KB639: with dated ids, `0001` and `1` were two payments

- **Found by** a model tester, also with inner spaces and another Unicode form. A paid transaction with a misspelt date element got `RJCT FF01`.
- **Cause.** The dated id hashes the raw reference. A transaction with a UETR counted as certain, although its date is part of a dated id.
- **Fix.** The id stays, since 0.5.0 has paid under it. The spellings share a [claim](../gateway-claims.md), and the later one takes the first one's outcome. Its own id gets an alias marker, so a gateway of 0.5.0 does not pay it either. With dated ids, an unknown element in a transaction gives status 400.
- **Limit.** Two spellings with different amounts or accounts stay two payments, as in 0.5.0.
- **Tests.** `test_the_spellings_of_a_reference_are_one_payment`, `test_a_cancelled_reference_is_not_paid_in_another_spelling`, `test_a_misspelt_date_leaves_a_dated_id_in_doubt`, `test_generated.py`.
- **Cost.** One marker and one slot for each payment.
