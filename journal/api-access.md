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

## Revocation without the library's list matching

Release 0.2.0 passed the lists to rustls-webpki with `allow_unknown_revocation_status`. That library picks one list by issuer name and distribution point, and checks its
signature at each handshake. A review found three results: a list with another distribution point was ignored, so a revoked certificate read; a list of the same name under
another key locked out every client of that name; and a partitioned authority could load only one list.

| Option | Result |
|---|---|
| Refuse certificates of unknown status | Closes the first hole, but locks out the clients of an authority without a list, and still takes only the first matching list |
| One verifier for each list | Every list must then match the certificate's distribution point, which is the first hole again |
| Entries by signing key | An authority that signs one list for both keys after a rollover would revoke nothing of the old key |
| **Entries by issuer name and serial number**, with signatures checked at load | Chosen. Two unrelated authorities with one name and sequential serial numbers can revoke each other's clients, which fails closed |

The library never checks a trust anchor's dates, so each authority has a path verifier of its own, and its validity and revocation are checked beside it.
The two client files load independently: while the stale list of a removed key made the whole reload fail, that key stayed trusted.
