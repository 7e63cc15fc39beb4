# KB642, KB517: a pacs.028 about another payment got `ACSC`

- **Found by** model testers, with an amount that cannot be converted, an identifier or account that the paid transaction lacks, another `InstdAgt`, `AccptncDtTm` or name, and the agents of a return.
- **Cause.** Only a list of elements was compared, and only if both sides had them.
- **Fix.** Every value of `OrgnlTxRef`, the identifiers, `AccptncDtTm` and the two agents must be in the paid transaction, its `RtrChain` or its header, in canonical form. Another `OrgnlMsgId` can be a resend or a rejected second use, so it needs the amount, and the UETR or the date. A request whose original groups are of payments and of returns names no id.
- **The other half of KB517 stays.** With permanent ids, `0001` and `1` are one id, so a distinct second payment gets `AM05`. That status is true. Paying it under a second id would pay what 0.5.0 has rejected for good, and banks have since paid those under new ids.
- **Test.** `test_a_status_request_compares_each_value_that_it_states`.
- **Cost.** More requests get `PDNG`, which a resend of the payment decides.
