# KB647: a gateway that could pay nothing was ready

- **Found by** a model tester, with a suspended member and with the latest encryption key in `lost_encryption_keys`.
- **Cause.** The readiness check tested neither.
- **Fix.** It tests both, and also what else stops every payment: a failed proof of the directory (KB631) and today's marker over the quota (KB630). A gateway is unready until its first tests have passed.
- **Test.** `test_no_creation_time_selects_a_replaced_key_and_readiness_names_what_stops_payments`.
- **Cost.** A gateway becomes ready about one block later after its start.
