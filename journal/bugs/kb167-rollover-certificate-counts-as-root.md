# KB167: a rollover certificate counted as a root

- **Found by** a model tester. Its script was lost, so the tests reproduce it on a real listener.
- **Symptom.** `client_ca_file` lists a certificate whose subject equals its issuer, signed by the authority's old key and without key identifiers. The old key's certificate is revoked, and the new key's clients are still served.
- **Cause.** Where no signature verified, `is_issued_by` fell back to key identifiers, and without those to "a certificate with equal names issued itself". Two separate walks, over listed and unlisted ancestors, had further rules by name (KB168).
- **Fix.** `hierarchy.rs` replaces both walks with one graph, whose edges are verified signatures. An authority needs one unrevoked path to a self-signed certificate, or to a missing issuer that no list may revoke.

Writing the tests showed three more cases of the kind.

| Trigger | Before | Now | Test |
|---|---|---|---|
| The old and the new key certify each other, and the root revokes the old one | The cycle counted as a valid path, and the client was served | A cycle ends a path only if it has no other issuer, and then counts as a missing issuer | `two_keys_that_certify_each_other_are_not_a_root` |
| The missing parent is a rollover of a listed root, which revokes it | Lists with the missing parent's name never counted as above it | They count if that name has a certificate on another path | `a_missing_parent_may_be_a_rollover_of_the_root_with_its_name` |
| An unlisted ancestor or subordinate has a listed authority's name | Its list was invalid | It applies if the signer's certificate is in `client_crl_file`, and withdraws nothing | The generated hierarchies |

- **Rejected.** Any unrevoked path through untrusted certificates: whoever writes `client_crl_file` could certify a revoked key under a root of their own.
  `a_certificate_of_a_stranger_neither_withdraws_a_revocation_nor_validates_a_list` guards that.
- **Tests.** `a_rollover_certificate_is_not_a_root`. `decisions_on_generated_hierarchies_agree_with_openssl` compares 516 decisions in 100 seeded forests with `openssl verify -crl_check_all`: three to seven authorities with three names, random key identifiers, cycles, files and order.
- **Limit.** If no certificate with a missing parent's name is in either file, that parent is taken for the only key of its name. Otherwise no authority could be listed without its root.
- **Cost.** A signature that cannot be verified, such as Ed448 or Brainpool, makes the issuer count as missing. Lists of other hierarchies then prevent a start.
  SHA-1, RSA-1024 and secp256k1 were added for that reason (`a_root_with_a_sha_1_signature_is_a_root`).
