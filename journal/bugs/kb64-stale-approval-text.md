# KB64: a forwarded proposal could show false present values

A model tester deleted `configuration_proofs` from a proposal. The agreed hash still matched, and `approve` described the change against the genesis: a suspended member appeared as active.

The hash that operators agree on now covers the amendments of the proposal's proofs. Files and signatures are unchanged, so stored proposals and approvals still work.

| Option | Result |
|---|---|
| Refuse a proposal with fewer proofs than its number implies | Rejected: a change can yield no configuration, and a self-suspension yields one without a change |
| Sign the configuration's hash in the change | Rejected: it needs a new protocol version, and any member could void all approvals by suspending itself |

The proposer could still truncate the proofs before the hash was agreed, and a model tester got outdated values through a partitioned validator.
An offline machine cannot tell: a member can suspend itself a second after an honest `propose`, so the same files are current in one history and outdated in another.

So a present value is printed only if it is proved. `fetch_scheduled_configuration` takes the proof of a slot that is stamped after the command's start, and the configuration with that slot's
`configuration_hash`, which may be only scheduled. Without one, `Baseline::Unconfirmed` prints the signed fields and validators' keys, which never change. `propose`, `submit`, `show FILE` and `approve` share that path.

| Option | Result |
|---|---|
| Refuse to approve without a current slot | Rejected: keys on offline machines are the documented procedure |
| A recent slot proof in the proposal | Rejected: it only shortens the interval, and 0.3.1 refuses the new field |

Tests: `the_agreed_hash_covers_the_configuration_that_is_shown`, `an_unconfirmed_baseline_contributes_only_the_keys_of_validators`, and `present_values_*` in `lagging_endpoints.rs`.
They replace an expected failure that required the refusal of a proposal without its latest configuration proof, which no offline machine can decide.
The tester's script also resumes a member without a new key, which validators now refuse. A copy without that operation passes.

Cost: 0.3.1 prints another hash for the same proposal. An offline approver sees no present values. The other commands wait for one more slot, or 10 s in a halt.
A value can still change after it was printed, and a clock that is behind accepts a slot that is as much older.
