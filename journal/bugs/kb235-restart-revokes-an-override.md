# KB235: an outage just after an override revokes it (open)

- **Found by** a model tester, as a regression of [KB190](kb190-stale-override-and-a-late-peer.md).
- **Symptom.** A validator stopped within `W` slots of a valid override, and returned over `W` slots behind with an intact disk. It awaited a signing floor, so with another of four down the chain halted.
- **Cause.** `is_override_refuted` takes the chain that the override resumed for one that it contradicts.
- **Not fixed.** Without that rule a stale flag and a restart fork the chain, which is worse. The runbook says when to restart. A fix has to show that the later certificate descends from a block that this validator signed after its override; none was tried.
- **Test.** `a_long_outage_just_after_an_override_sets_no_floor` is expected to fail.
