# KB190: a stale override outlived the answer that refutes it

- **Found by** a model, from a model tester's lead, in the simulator.
- **Symptom.** A flag was left in place, and three of four validators returned to backups of its slot. The intact one answered over 5 s late, about 120 slots ahead. The overriding validator synced that chain and signed a second proposal for slot 138.
- **Cause.** Only answers from before the override could void it. Later ones were ignored.
- **Fix.** An answer that certifies a slot above the window now marks the state as lost again, while the validator is within `W` slots of the named one. A quorum has signed that slot without this process, so either the flag is stale or no override is needed.
  A model tester found that a restart ended this rule, and forked the chain. The slot now follows from the WAL, with or without the flag.
- **Test.** `a_late_answer_from_a_later_chain_revokes_an_override` violates `SingleSignature` without the fix.
- **Cost.** An overriding validator that falls a window behind at once waits for a floor.

A whole quorum with stale flags and such backups can still fork before any intact peer answers. Its disks, flags and messages equal those of the first override, which must resume the chain. The runbook says to remove the flag.
The rule also misses a peer that is at most a window ahead when its answer arrives. A sync overtook the answer in a simulated run whose peer resumed with the queued requests of 150 restarts.
