# KB63: revocation fails open

A model tester found three ways in which a revoked client was still served, with `tls_reload_failing` at 0.

| Trigger | Cause | Fix |
|---|---|---|
| `cat` of a list without a final newline, or of one with a byte order mark | The PEM parser skips a `BEGIN` that does not start a line | `delmora_types::pem` splits at every marker. All four server files and the Rust client's three use it |
| The list encodes its issuer's name with another string type | Names were compared as bytes | `CanonicalName` compares them as text, without case and spacing |
| A listed authority's parent is revoked, and the client omits the chain | Only the matching authority and the presented chain were checked | `check_authority` follows the listed issuers to a root, for revocation and for expiry |

Filing a list under the key that verifies it was rejected: the list of an unlisted intermediate authority has no such key.
An authority with several listed certificates of its issuer needs one valid path, so that a reissued parent locks out nobody.

What remains: a validator cannot know the serial number of an authority that is neither listed nor presented. `docs/access.md` says to list those between an intermediate and its root.

Tests, in `crates/api/tests/api/revocation_files.rs`: `a_list_revokes_whatever_precedes_or_follows_it`, and `decisions_agree_with_openssl`, which compares 48 decisions with
`openssl verify -crl_check_all`. Both fail on the old code. The tester's three scripts pass.

Cost: a handshake normalizes a few names. Clients below an expired listed parent lose access.
