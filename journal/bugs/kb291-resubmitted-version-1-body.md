# KB291: a version 1 body is applied after its replacement

- **Found** by reasoning, while fixing [KB237](kb237-pending-across-the-switch.md). It was not run on real processes.
- **Cause.** A body with a distant expiry becomes valid again in its last window, when the ledger has forgotten its id. The execution rules of released versions cannot change.
- **Narrowed.** Validators drop such bodies, the commands sign no second one under a date before the switch, and the API's refusal warns of it. A library does not know the first body.
- **Test.** `version_2_applies_a_body_with_a_distant_expiry_after_its_replacement` asserts that stored chains replay.
- **Closed.** Validators admit nothing under version 1 any more. Version 4 never applies an id twice once its member has migrated, so a body that was signed under version 1 matters only while version 3 is in force.
