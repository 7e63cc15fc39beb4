# KB529: a hub's stolen certificate could not be revoked

Known from the manual of 0.5.0.

**Fix.** The gateway uses the API's acceptor in place of its own, and `tls` has an optional `crl_file`. So the files are read every second, sessions are not resumed, and a connection is closed once its certificate is revoked or expires.

**Test.** `test_a_revoked_certificate_loses_its_connection_and_gets_no_other`.

**Cost.** An expired authority in `ca_file` no longer admits clients, and each connection has a full handshake.

## Local programs

Without `tls`, every program on the machine could pay. The gateway now asks the kernel for the user of each connection (`local_user.rs`), and admits `allowed_user_ids`, by default only its own user, who can read its keys anyway. `/readyz` stays open.

| Rejected | Why |
|---|---|
| Require `tls`, or a token | It stops every installation and every client that follows the manual |
| A Unix socket | The JDK's HTTP client and many hubs cannot use one |
| `/proc/net/tcp` | It takes a scan of all connections for each new one |

The kernel states the user 0 for a closed socket, and falls back to a listener on the client's port, so both are refused. A gateway without `tls` does not start on a kernel that lacks `NETLINK_SOCK_DIAG`.

**Tests.** `test_a_local_program_without_credentials_is_refused`, `only_an_open_connection_has_a_user`. The former was an expected failure that asked as the gateway's own user; it now asks as another.

**Cost.** One netlink request for each connection. A hub that runs as another user needs the setting.
