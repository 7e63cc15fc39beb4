# KB320: a change was reported in force from before its proposal

- **Found by** a model, as a lead, and reproduced on real processes.
- **Symptom.** `configuration submit` of a change that repeats the present `max_block_bytes` printed "verified: the change is in force from slot 1 (configuration 0)".
- **Cause.** Configurations do not name their changes. The client finds the first one from which the change's values hold, and the command attributed it to the change.
- **Fix.** If the proposal already holds that configuration, or it is the genesis, the command prints that the change "needs no new configuration: its values were already in force from slot 1". The exit status stays 0.
- **Limit.** `suspend` and `set-address` have no proposal, so they cannot tell a repeated run from a first one, and name the slot of the earlier effect.
- **Test.** `a_change_is_not_reported_in_force_from_before_its_proposal`. **Cost.** None.
