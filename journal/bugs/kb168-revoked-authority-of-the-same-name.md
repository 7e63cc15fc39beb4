# KB168: a revoked authority locked out the clients of another with its name

- **Found by** a model tester. Its script was lost, so the test reproduces it on a real listener.
- **Symptom.** A listed authority's parent is in `client_crl_file`. Another listed authority has the parent's name and another key, and is revoked. The first authority's clients lose access.
- **Cause.** If no listed key had signed a certificate, `find_issuers` took every listed authority with the issuer's name.
- **Fix and cost.** Those of [KB167](kb167-rollover-certificate-counts-as-root.md): only a signature makes an issuer.
- **Test.** `a_revoked_authority_with_the_name_of_a_parent_locks_out_nobody_else`.
