# KB64: a forwarded proposal could show false present values

A model tester deleted `configuration_proofs` from a proposal. The agreed hash still matched, and `approve` described the change against the genesis: a suspended member appeared as active.

The hash that operators agree on now covers the amendments of the proposal's proofs. Files and signatures are unchanged, so stored proposals and approvals still work.

| Option | Result |
|---|---|
| Refuse a proposal with fewer proofs than its number implies | Rejected: a change can yield no configuration, and a self-suspension yields one without a change |
| Sign the configuration's hash in the change | Rejected: it needs a new protocol version, and any member could void all approvals by suspending itself |

What remains: the proposer can truncate the proofs before the hash is agreed, and no offline machine can know of a later configuration. The description names its configuration, and the manual has operators compare that online.

Test: `the_agreed_hash_covers_the_configuration_that_is_shown`, which fails with the old hash. Cost: 0.3.1 prints another hash for the same proposal.
