# KB125: no documented step passed a certificate whose block is lost

Found by a model tester. Three of four disks were lost while the fourth validator was catching up. After the override the chain halted for good, and no message named the cause.

**Cause.** The intact validator had logged commit certificates whose blocks only the lost disks held. A certificate ends its slot's instance, spreads to every peer and survives restarts, so all waited for those blocks.

**Fix.** `/readyz` names such a slot, and the runbook has the step: stop all validators, move every `wal/` away, and override at the finalized slot.

Discarding the certificate in an override was rejected. It would give up a decided block, for which banks may hold receipts, under a command that promises only to sign again.
It would also have to happen on all validators at once, since one remaining copy spreads again or stops its holder with `ConflictingChain`.

**Tests.** `a_validator_reports_a_certificate_whose_block_was_on_lost_disks_only` and `a_halt_names_a_certified_slot_without_its_block`. The simulator counts a second decision of a slot as a violation, so the step itself ran only on real processes, in a copy of the tester's script.

**Cost.** None.
