# KB635, KB511: a paid transaction got `RJCT` when it was resent in another form

- **Found by** model testers: with agents or `PmtTpInf` moved to the group header, a date added, `+00:00` for `Z`, `1.1` for `1.10`, a UETR in capitals, another Unicode form and an empty `RtrId`.
- **Cause.** The comparison read text, except in amounts, and took every difference for other content.
- **Fix.** `canonical.rs` gives each value one form by its schema type. The two agents are compared as members, identifiers in their normalized form, and an element that a group can supply only if both transactions state it themselves. A missing date equals that of the day.
  The result has three values. A difference that may be none gives `PDNG`: after a schema violation, between two versions of the message, or against a transfer of equal amount and creditor without readable details. The text of `AM05` and the manual no longer advise a new id for a resend.
- **Limit.** Between versions only equal trees compare, so an element that ISO has moved gives `PDNG` and names the paid version.
- **Tests.** `test_generated.py`, and the first three of `test_statuses.py`.
- **Cost.** None for a first payment, which is not compared.
