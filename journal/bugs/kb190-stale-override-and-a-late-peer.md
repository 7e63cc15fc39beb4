# KB190: a stale override outlived the answer that refutes it

- **Found by** a model, from a model tester's lead, in the simulator.
- **Symptom.** A flag was left in place, and three of four validators returned to backups of its slot. The intact one answered over 5 s late, about 120 slots ahead. The overriding validator synced that chain and signed a second proposal for slot 138.
- **Cause.** Only answers from before the override could void it. Later ones were ignored.
- **Fix.** An answer that certifies a slot above the window now marks the state as lost again, while the validator is within `W` slots of the named one. A quorum has signed that slot without this process, so either the flag is stale or no override is needed.
  A model tester found that a restart ended this rule, and forked the chain. The slot now follows from the WAL, with or without the flag.
- **Test.** `a_late_answer_from_a_later_chain_revokes_an_override` violates `SingleSignature` without the fix.
- **Cost.** An overriding validator that falls a window behind at once waits for a floor.

## The flag itself

That rule left three forks: a whole quorum with stale flags, a peer that is at most a window ahead, and a sync that overtakes the answer. All have one cause: the operator's consent was stored in a command line, and so outlived its incident.

| Option | Result |
|---|---|
| A token in the flag, which the validator draws at the loss and stores | Rejected: a backup from before the restart with the flag has the same token |
| An expiry time in the flag | Rejected: it depends on the clock, and covers a second restore within that time |
| A file that the next start consumes | Rejected: a backup can contain it |
| A request to the running process | Chosen |

`delmora override-signing-floor` creates a file in `data_dir` and locks it. The validator takes the request only while it is locked and names its finalized slot. The flag is refused.

**Safety.** The core holds the request only in memory, and drops it when it detects a new loss. A restore ends the process, and no backup holds a lock. So each override follows an operator's command for the loss that it covers.
The conditions under which an override applies are unchanged. One that an operator repeats by mistake can still fork, as the runbook says, so the revocation stays ([KB235](kb235-restart-revokes-an-override.md)).

**Tests.** `an_override_does_not_apply_to_a_later_restore_of_its_slot`, `an_override_does_not_apply_to_a_later_loss_in_the_same_process` and `a_request_counts_only_while_its_command_runs`.

A model tester found that the second of two overlapping commands reported success without a validator. Commands now take turns by the lock: `overlapping_commands_both_fail_without_a_validator`. With that fix reverted, one command reports success and the test fails.

**Cost.** An upgrade step, and one failed `open` every 250 ms.
