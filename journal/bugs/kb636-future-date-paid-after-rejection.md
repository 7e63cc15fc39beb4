# KB636: a future-dated payment that got `RJCT` was paid later

- **Found by** a model tester, under libfaketime. The bank chose that date as `dated_ids_from` after the rejection.
- **Cause.** A future date got no marker, so its rejection cancelled only the permanent id.
- **Fix.** Every date gets its marker before any status. A marker "permanent" whose block precedes the date everywhere is followed by gateways with dated ids too, and that one date keeps permanent ids.
- **Rejected.** With the marker alone, one mistyped date would make all gateways answer 503 for that whole day. With no final status, such a payment could not be cancelled.
- **Test.** `test_a_future_date_keeps_the_ids_that_were_cancelled`.
- **Cost.** One permanent id for each future date that is sent. On a date that kept permanent ids, `gateway check` prints the dated id, since it is offline, and a gateway of 0.5.0 with `dated_ids_from` answers 503.
