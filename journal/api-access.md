# Access by identity

## Problem

Any client certificate read every bank's transfers, and none could be revoked without replacing the authority and restarting.

## Options

These were compared on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Where the role is | A table on each validator: 100 operators must keep it equal. The common name: existing certificates would gain roles by accident | A `subjectAltName` URI |
| Another debtor in a submission | `rejected` for that transfer, which reads as unpaid although its debtor can submit it | 403 for the request |
| Lookups by a creditor | Allowing them: the refusal would depend on stored data, and its timing too | Only the debtor and auditors look up by id |
| Revocation | A list of fingerprints: a holder can re-encode an ECDSA signature and so change the fingerprint | X.509 revocation lists |
| Reloading | A signal, which certificate managers do not send | Comparing the files every second |
| Old connections | A maximum age, which interrupts streams and still admits a revoked client until then | Verifying each again at its expiry and after each reload |

The first version refused a revocation list whose issuer was not in `client_ca_file`. A test showed that this failed open: removing an
authority made the reload fail, so the authority stayed trusted. It is now a warning.
