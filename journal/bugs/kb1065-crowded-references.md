# KB1065 and KB1076: two forms of one reference did not meet

Found by a model tester; KB1076 was its lead, which the model then showed. Each paid twice. No release had claims.

| Id | Trigger | Cause | Fix | Test |
|---|---|---|---|---|
| KB1065 | After a rejected attempt, a resend in another version of the message | The narrow claim hashed the element tree, which differs between versions | It hashes the sorted values alone. A conversion that adds or drops a value still gives another hash | `test_a_corrected_payment_is_not_paid_again_in_another_version` |
| KB1076 | A fifth payment with the same reference and values, but another `InstdAgt` or `PmtTpInf`, resent without its UETR | It left the sequence without a claim, since another was paid, which its resend did not match | It leaves only if one of the first three paid ones differs in its UETR alone | `any_of_many_similar_payments_may_lose_its_uetr` |

**Cost.** The ids of narrow claims have changed. Such a payment takes up to three comparisons, and without a twin reads the whole sequence.
