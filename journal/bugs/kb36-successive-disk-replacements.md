# KB36: replacing disks one at a time loses old blocks

Found by two model testers independently, on release 0.3.1.

**Symptom.** Each of four validators got an empty directory in turn, after `/readyz` was 200 everywhere. Thousands of old slots then existed on no validator.

**Cause.** A validator is ready once it has a recent state, one window of ids and its floor. Old blocks follow in the background, and neither `/readyz` nor the runbook waited for them.

**Fix.** A *holder* responds, can sign and stores the whole chain. `/readyz` fails on a validator with missing blocks while there are 1 to `q - 1` holders, and every validator warns below `q`.
`delmora_history_margin` and `DelmoraHistoryAtRisk` report the same. The runbook counts a lost disk as a fault until no slot is missing and the validator has passed its floor ([KB225](kb225-next-disk-too-early.md)).

**Rejected option.** Failing on any gap: one block that all validators have lost would take all of them out of their load balancers. For the same reason the guard is off with no holder.

**Test.** `a_second_disk_replacement_is_urgent_until_a_quorum_holds_the_chain`. Both testers' scripts keep their oldest block.

**Cost.** A restoring validator leaves its load balancer while `f` others are down or restoring.

**Lookups afterwards.** Both scripts end with `indeterminate` lookups, while `/readyz` warns that the id history is being restored. It follows the blocks. In copies that wait, all four validators answered `finalized` 34 s and 70 s later, one run each on a loaded machine.
