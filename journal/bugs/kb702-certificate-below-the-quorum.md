# KB702: state sync stored a certificate below the quorum

**Found by** a model tester, with a patched validator. After the set had grown from four to five, it withheld the proof and sent a true state whose certificate had three signatures. The honest validator stored and served that block, and another one banned it.

**Cause.** For a slot whose validators are unknown, the ingress accepts a quorum of the last known set, and nothing checked the certificate again. An observer's verifier makes the same guess.

**Fix.** Every path that stores a synced block requires `CommitCertificate::has_quorum` under the set of its own slot. The signatures need no second check, since an index never changes its key.

| Path | The set comes from |
|---|---|
| A state's block | The state itself, or the proofs if it is the last slot of its configuration |
| A gap | The proofs. The fill waits for them |
| Range sync | The window. The ingress can have seen the reply before the slot entered it |
| An observer's stream and range sync | Its executed state. After a failure it asks all sources for proofs |

Such a certificate bans nobody while the set is unknown, because a validator of release 0.5.0 can hold one honestly.

**Not done.** The scrub does not look for certificates that release 0.5.0 has already stored, since storage has no validator sets of old slots. `delmora verify DATA_DIR` finds them.

**Tests.** `a_certificate_of_an_earlier_quorum_is_not_stored`, with the simulator's `CertificateTruncator`. Every run now checks the certificates of installed and restored blocks. The observer's paths share `restore_state` and `has_quorum`, but have no test of their own.

**Cost.** Old blocks are restored only after the proofs have arrived.
