# KB63: revocation fails open

A model tester found three ways in which a revoked client was still served, with `tls_reload_failing` at 0.

| Trigger | Cause | Fix |
|---|---|---|
| `cat` of a list without a final newline, or of one with a byte order mark | The PEM parser skips a `BEGIN` that does not start a line | `delmora_types::pem` splits at every marker. All four server files and the Rust client's three use it |
| The list encodes its issuer's name with another string type | Names were compared as bytes | `CanonicalName` compares them as text, without case and spacing |
| A listed authority's parent is revoked, and the client omits the chain | Only the matching authority and the presented chain were checked | `check_authority` follows the listed issuers to a root, for revocation and for expiry |

Filing a list under the key that verifies it was rejected: the list of an unlisted intermediate authority has no such key.
An authority with several listed certificates of its issuer needs one valid path, so that a reissued parent locks out nobody.

## An ancestor that is not listed

A list names a certificate by issuer and serial number, so a validator cannot recognize the revocation of an authority that is neither listed nor presented. It now fails closed (`hierarchy.rs`).
While the certificate of a listed authority's issuer is missing, a list of any authority that is not below that issuer is an error, and its first entry ends the access through the listed authority.
The error comes with the empty list, so an operator meets it at a start and not at an unrelated revocation. Certificates in `client_crl_file` complete the path.

| Option | Result |
|---|---|
| Require the whole path in `client_ca_file` | Rejected: an operator who lists one issuing authority of a company would have to let its root issue every role |
| Take the path from the client | Rejected: anyone can certify the parent's key under a serial number that is not revoked |

An older list of the same authority also withdrew later revocations, and so did a delta list without its base. A list now replaces only one of its kind that is not newer.

A model tester broke the first version twice.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The missing parent has a successor with its name and a new key, and the client was served | Parents were found by name | A parent must have signed its child. With an unsupported algorithm it counts as missing ([KB167](kb167-rollover-certificate-counts-as-root.md)) | `a_new_key_under_the_name_of_a_missing_parent_does_not_replace_it` |
| An empty or truncated file locked out valid clients | Its earlier entries were kept, but not its certificates | A certificate is kept until the file has another for its key | `a_file_that_lost_the_certificate_of_a_parent_locks_out_nobody` |

Other tests: `the_revocation_of_an_unlisted_parent_authority_ends_access`, `an_authority_is_trusted_without_its_root` and `an_older_list_withdraws_no_revocation`.
Cost: such a configuration needs its missing certificates before it starts. Going back to an older list needs a restart.

## The first three triggers

Tests, in `crates/api/tests/api/revocation_files.rs`: `a_list_revokes_whatever_precedes_or_follows_it`, and `decisions_agree_with_openssl`, which compares 48 decisions with
`openssl verify -crl_check_all`. Both fail on the old code. The tester's three scripts pass.

Cost: a handshake normalizes a few names. Clients below an expired listed parent lose access.
