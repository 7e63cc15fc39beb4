# Strict revocation

**Problem.** Release 0.4.0 built its own graph of issuers, to apply partitioned, delta and unverifiable lists and to follow untrusted ancestors.
That was 705 lines and the source of KB22, KB167, KB168, KB185, KB188 and KB289. KB22 could not be fixed under that contract: a forged list of an unlisted issuer looks like a key rollover.

**Decision.** Every issuer is listed, and each key has one complete list. rustls-webpki builds the paths and parses the lists. What remains of ours is the binding of each list to the key that
signed it, at load time, and the choice of trust anchors.

| Option | Result |
|---|---|
| `WebPkiClientVerifier::with_crls` | It selects a list by the issuer's name alone, so the clients of one of two keys with one name are refused, which is how Active Directory renews an authority. It also finds a missing or forged list only at a handshake, not at the start |
| Every listed authority is an anchor | A root's revocation of a listed intermediate would have no effect, which 0.4.0 documents |
| `verify_for_usage` with a path callback that looks up each serial in its issuer's list | Chosen. A handshake verifies no list signature |

An authority is an anchor only if it is self-signed, or no other listed authority has its issuer's name or has signed it. In doubt the path must continue, which fails closed.

**Wrong guess.** The differential test against OpenSSL was expected to pass unchanged. With four keys of one name that certify each other, webpki exceeds its budget of 100 signature checks and
refuses a valid client. The test now allows a refusal, never an acceptance, where three or more keys share a name, and the manual states that limit.

**Known issues.** KB22: a list of an unlisted issuer is an error. KB185: no delta lists, and no state beyond the files but the refusal of an older list. KB167 and KB289: only listed certificates form a path.

**Tests.** Those of partitions, delta lists, re-encoded names and untrusted ancestors went with that behavior. Ten invalid files each stop a start and leave a running validator's lists in force.
