# KB289: another certificate of a parent's key withdrew or hid its revocation

- **Found by** a model tester, on real processes.
- **Symptom.** The root revokes an intermediate authority whose certificate is appended to `client_crl_file`. An older file with the expired predecessor of that certificate is deployed, and the client is served again.
  If the appended certificate was never renewed, the revocation never applied, without a warning.
- **Cause.** A reload forgot a certificate once the file had any other one of its key. The validity period of an appended certificate was not checked.
- **Fix.** A reload keeps a certificate that was revoked before it. Every certificate on the path must be within its validity period, and the expiry warning and metric cover the appended ones.
- **Rejected, by reasoning.** Keeping every earlier certificate: a routine renewal revokes the predecessor, which would lock the clients out. Requiring that all appended certificates of a key are unexpired: so would a file that has both the predecessor and its successor.
- **Tests.** `another_certificate_of_a_revoked_parent_withdraws_no_revocation` and `an_expired_untrusted_parent_is_reported_and_hides_no_revocation`.
  `a_parent_that_is_replaced_together_with_its_revocation_locks_out_nobody` guards the renewal. The tester's script passes.
- **Cost.** An appended certificate must be replaced before it expires. If its revocation arrives before its same-key successor, the clients stay refused until a restart.
- **Limit.** An unexpired, unrevoked predecessor is a valid path for a validator that has not seen the revoked certificate. Revoke every certificate of a key.
