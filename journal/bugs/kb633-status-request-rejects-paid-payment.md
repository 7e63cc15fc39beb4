# KB633: a pacs.028 got `RJCT DT01` for a paid payment

- **Found by** a model tester, with dated ids, by a `TxId` without the UETR or by the UETR with another date.
- **Cause.** The expiry of the id that the request implies was reported as the status of the payment, which can have another id.
- **Fix.** An id that no body has used is `PDNG`, also after its range. A resend of the payment gives the final status.
- **The same mistake.** After a refusal by the cap, a failed or open lookup of the retry gave `AM04`, although `--retry-refused` may have paid. That is `PDNG` now.
- **Test.** `test_a_status_request_does_not_reject_a_payment_for_an_expired_id`.
- **Cost.** None.
