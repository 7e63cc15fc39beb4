# KB235: an outage just after an override revoked it

- **Found by** a model tester, as a regression of [KB190](kb190-stale-override-and-a-late-peer.md).
- **Symptom.** A validator stopped within `W` slots of a valid override, and returned over `W` slots behind with an intact disk. It awaited a signing floor, so with another of four down the chain halted.
- **Cause.** `is_override_refuted` took the chain that the override resumed for one that it contradicts.
- **Fix.** A later process revokes an override only if its WAL shows no progress since: neither an own commit vote nor a certified next slot. The runbook also needs no restart any more.
- **Safety.** The revocation outlived a restart to undo a stale flag, and no override is stale now. It still guards against an operator who overrides without the intact peer, until a quorum has voted. After that it could not prevent the second chain.
- **Limit.** A validator that stops before either event has contributed nothing to the resumed chain. It is still a lost disk, and counts as one of the `f` faults until it has a floor or another override.
- **Test.** `a_long_outage_just_after_an_override_sets_no_floor`, which was the expected failure.
