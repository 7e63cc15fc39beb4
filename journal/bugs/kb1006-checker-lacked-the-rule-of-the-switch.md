# KB1006: the simulator's check of coin shares lacked rule G9

- **Found by** seed 21 of `random_changes_complete_under_random_faults`, after a change of timing.
- **Symptom.** `SigningRule` failed for a share that left 10 s into a full coin view, with two finished proposers.
- **Cause.** G9 requires that release in the first `2W` slots of version 4. The check exempted only overrides.
- **Fix.** It exempts those slots too, from 10 s after the first honest timeout of the previous view. The core is unchanged.
