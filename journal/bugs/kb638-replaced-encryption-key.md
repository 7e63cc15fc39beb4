# KB638: a replaced encryption key stayed in use

- **Found by** two model testers, with JSON payments, a `CreDtTm` of ten decimals and a local time west of Greenwich.
- **Cause.** `CreDtTm` alone selected the keys. It is midnight of the settlement date for JSON, and 0 if it cannot be parsed.
- **Fix.** The later of `CreDtTm` and the present selects them. A resend then has another body, which the comparison of paid details recognizes.
- **Test.** `test_no_creation_time_selects_a_replaced_key_and_readiness_names_what_stops_payments`.
- **Cost.** A resend after a change of keys is decrypted and compared. A gateway without the file of its member's new key answers 503 also for old messages.
