# KB529: a hub's stolen certificate could not be revoked

Known from the manual of 0.5.0.

**Fix.** The gateway uses the API's acceptor in place of its own, and `tls` has an optional `crl_file`. So the files are read every second, sessions are not resumed, and a connection is closed once its certificate is revoked or expires.

**Test.** `test_a_revoked_certificate_loses_its_connection_and_gets_no_other`.

**Cost.** An expired authority in `ca_file` no longer admits clients, and each connection has a full handshake.

**Unchanged.** Without `tls`, every program on the machine can pay. Requiring it on loopback would stop every installation that follows the manual, and `tls` works there too. Expected failure: `test_a_local_program_without_credentials_is_refused`.
