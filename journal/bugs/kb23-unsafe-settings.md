# KB23: three operator mistakes that only the documents prevented

Known from the documents' caveats. A model tester showed each on release 0.3.1.

| Mistake | Effect | Cause | Fix |
|---|---|---|---|
| `--override-signing-floor` stays on a command line | After the next lost disk the validator signed at once, with floor 0 | The flag applied at every start | A command has replaced the flag ([KB190](kb190-stale-override-and-a-late-peer.md)), and takes the halted slot. It applies only if that is the finalized slot, and no answer certifies one above its window |
| Two processes use one key | Both kept voting after the report | The report reached only `/readyz` and the metrics | The core stops signing and marks its state as lost, since its WAL lacks the other process's votes. It sets a floor after the report has ended |
| A member is resumed without a new key | The thief's transfer took effect | Nothing checked it | Validators refuse the change in `propose` and `submit` unless it also sets another key |

Only validators of the current set count towards a duplicate report. Retired keys could otherwise make every validator lose its state at once.
The key rule is one of admission, because a rule of execution would need a new protocol version. A validator on 0.3.1 still admits such a change. [KB380](kb380-revoked-key-is-restored.md) extends the rule to keys that were in use earlier.

**Rejected option.** Exiting on a duplicate key: the unit restarts both processes, and neither would know what the other had signed.

**Tests.** `an_override_applies_only_at_the_slot_that_it_names`, `a_duplicate_key_suspends_signing_until_a_later_floor`, and the refused proposal in `a_damaged_proof_is_repaired_and_a_lost_one_is_rebuilt`.
The tester's three scripts pass; the one for the override was adapted to pass the slot.

**Cost.** An override needs the slot. A duplicate key costs 30 s and a signing floor; with fewer than four validators it needs an override. A suspension that was no theft also ends only with a new key.

## After release 0.4.0

A script once counted six votes after `/readyz` had reported the duplicate key. `/readyz` read the network's counters directly, and the core got them with its next snapshot, up to 250 ms later.
Six is one slot's two votes to three peers. `/readyz` now reports the core's state, so signing has stopped by then. With the script's wait cut to 3 s, release 0.4.0 showed six votes in 2 of 20 runs, and this code none in 20.
Each of the two processes still stops only when its own peers' reports reach it, and a vote that awaits its fsync still leaves.
