# KB13: retired keys proved `expired` for a paid transfer

**Found** in a model's review, and shown on real processes by a model tester. Two retired validators signed an absence, and both libraries accepted it when they had no stored state, although honest validators were listed.

**Cause.** A client learned configurations only from the validator whose answer failed to verify. A forged answer verifies under the old set, so nobody else was asked.

**Fix.** Before it verifies an absence, a client asks all its endpoints for configurations, at most once a minute; Rust does so before any lookup. `fetch_configuration` asks all endpoints instead of the first three that answer.

Retired keys can also sign a false outcome for a transfer that a block of their set skipped. So both clients do the same before a receipt whose block, which a quorum certifies, is over a minute old: `every_endpoint_is_asked_for_configurations_before_an_old_receipt`, in both languages.

**Rejected.** The same wait before every client's first receipt: one hung endpoint would delay the first payment of every process.

**Tests.** Python's `test_retired_keys_prove_no_expiry_to_a_client_without_state` forges the proof on a devnet. `every_endpoint_is_asked_for_configurations_before_the_first_absence` checks the Rust client's requests. The tester's script passes.

**Cost.** One request to each endpoint a minute. A hung endpoint adds 2 s (2.5 s in Python) to that call, and to the start of each command.

**Remains.** A client can accept a set's signatures for a minute after that set has ended. If no honest endpoint answers in time, or a quorum of retired keys is used against a client that lists none, only `trusted_configuration` helps: such a client sees nothing that differs from a true chain.
