# KB103: an intact laggard signs nothing after an override

Found by a model tester, on release 0.3.1.

**Symptom.** One of four validators lagged by 24 slots when the other three lost their disks. After the override all reported a quorum that can sign, and the chain stayed halted until the laggard was restarted.

**Cause.** A validator skips the slots that `f + 1` peers have reported as finalized, and that slot never fell. No peer could supply those slots any more.

**Fix.** It falls to the slot that a quorum, the validator included, currently reports not to have passed. Skipping only saves work, so signing such a slot is safe. While statuses only rise, the bound has no effect.

**Test.** `s4_a_skipped_slot_is_signed_once_a_quorum_reports_it_as_open`. The tester's script, adapted to pass the override's slot, resumes the chain.

**Cost.** None.
