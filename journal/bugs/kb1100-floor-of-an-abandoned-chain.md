# KB1100: a floor of an abandoned chain silenced a validator

- **Found by** a model tester. A validator had set a floor after the backups were taken. All validators were restored from those backups and overridden. At its next restart of over a window, or after a replaced disk, it signed nothing until the new chain reached the old floor, which can take days.
- **Cause.** The floor is also the first half of the watermark, which must never decrease. The override adopted the abandoned floor from the cold store's watermark (KB31's fix; in 0.5.0 only from a runtime record). Two rules then read it as a slot of this chain: the inference of an override of 0.4.0 from its position, and "a new floor exceeds every returned one".
- **Fix.** A position beyond the window dates no override. After a loss, a returned floor above `H + 4W` only orders the watermark: the validator stays in the lost state until it has finalized `H + 2W`, and then logs that slot as `pruned_through`, which 0.5.0 obeys too. `H + 2W` bounds what an earlier process signed on this chain, whatever floor that process had.
- **Not chosen.** Not adopting local witnesses at an override: a peer can hold the same watermark. A second field for the floor: 0.5.0 could not read the WAL.
- **Tests.** `a_floor_of_an_abandoned_chain_does_not_silence_a_later_restart` and `…_a_replaced_disk` failed before. The tester's script passes in both forms.
- **Cost.** Such a replaced disk signs one window later than usual.

## Two remainders

A second model tester found that a start still inferred an override from the abandoned floor: this release's just below that floor, and release 0.5.0's at any time, which logged it as disputed, so that an upgrade did not end the silence.

- **Fix.** Until the chain has passed the inferred override, the WAL keeps a confirmed one, which both releases obey. A logged inference beyond the window counts no more than a new one.
- **Tests.** `a_restart_just_below_the_floor_of_an_abandoned_chain_sets_no_floor` and `a_disputed_override_of_a_future_slot_prevents_no_signature` failed before.
- **What remains is in release 0.5.0,** which does not renew that record. Once it has pruned it, a stop of over a window silences it until it is upgraded.
