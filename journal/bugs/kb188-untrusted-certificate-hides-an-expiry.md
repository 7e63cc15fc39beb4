# KB188: an untrusted certificate hid the expiry of a listed parent

- **Found by** a model tester, on real processes, in the first fix of [KB167](kb167-rollover-certificate-counts-as-root.md).
- **Symptom.** A listed parent authority had expired, and `client_crl_file` had another certificate of its key. The client was still served.
- **Cause.** The rule that an untrusted certificate overrides no other one covered only revocation.
- **Fix.** Each handshake applies that rule, with expiry.
- **Test.** `an_untrusted_certificate_does_not_outlast_the_expiry_of_a_listed_one`.
