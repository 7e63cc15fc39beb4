# KB64: a forwarded proposal could show false present values

A model tester deleted `configuration_proofs` from a proposal. The agreed hash still matched, and `approve` described the change against the genesis: a suspended member appeared as active.

The hash that operators agree on now covers the amendments of the proposal's proofs. Files and signatures are unchanged, so stored proposals and approvals still work.

| Option | Result |
|---|---|
| Refuse a proposal with fewer proofs than its number implies | Rejected: a change can yield no configuration, and a self-suspension yields one without a change |
| Sign the configuration's hash in the change | Rejected: it needs a new protocol version, and any member could void all approvals by suspending itself |

The proposer can still truncate the proofs before the hash is agreed. With `--config` or a devnet, `approve` and `show FILE` therefore ask the validators first, and describe the change against the latest proved configuration. If none answers in 3 s they warn, since both also work offline.
`an_approver_with_a_config_sees_the_configuration_that_a_proposal_omits` tests that.

No fix is possible on an offline machine. A member can suspend itself a second after an honest `propose`, so the same genesis and proposal, byte for byte, are current in one history and outdated in another. A recent proof in the proposal would only shorten that interval.
The description names its configuration, and the manual has operators compare that online. `a_proposal_without_its_latest_configuration_proof_is_refused` is expected to fail.

Test: `the_agreed_hash_covers_the_configuration_that_is_shown`, which fails with the old hash. Cost: 0.3.1 prints another hash for the same proposal.

**Still open.** A model tester got outdated values without a warning through a partitioned validator. Left to try: requiring a slot that is stamped after the command's start, as for KB99.
