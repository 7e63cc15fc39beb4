# KB236: submissions failed for a window after the switch from version 1

**Found** by a model tester, as a regression of KB231. Without a fault, 16 of 24 commands exited with 3 after 0.3 s, despite `--timeout 60`. They sent nothing.

**Cause.** `confirm_protocol_version` failed at once if the chain had left version 1 without a proof, which exists only 64 slots later.

**Fix.** Both clients poll every endpoint for that proof until the call's timeout. In Rust, `Client::wait_for_upgrade_proof` does so for `compute_expiry_ms`, `transfer submit` and `statement`.
A submission waits before its checks, which need the version. It still sends nothing if the proof names another window than its deadlines assumed.

**Rejected.** Waiting while validators state a scheduled switch, as `statement` did (KB234). No proof covers a status, so a liar could hold every payment, and payments would also pause before the switch.

**Tests.** `submissions_wait_for_the_proof_of_the_switch`, in both languages.

**Cost.** Submissions pause for one window after the switch. If no listed validator serves the proof, they fail after the timeout instead of at once. In a halt under version 1, the repeat of a paid file reports its rows after that timeout.
