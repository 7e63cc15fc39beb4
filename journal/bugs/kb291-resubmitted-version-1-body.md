# KB291: a version 1 body is applied after its replacement (open)

- **Found** by reasoning, while fixing [KB237](kb237-pending-across-the-switch.md). It was not run on real processes.
- **Cause.** A body with a distant expiry becomes valid again in its last window, when the ledger has forgotten its id. The execution rules of released versions cannot change.
- **Narrowed.** Validators drop such bodies, the commands sign no second one under a date before the switch, and the API's refusal warns of it. A library does not know the first body.
- **Test.** `a_version_1_body_with_a_distant_expiry_is_not_applied_after_its_replacement` is expected to fail.
