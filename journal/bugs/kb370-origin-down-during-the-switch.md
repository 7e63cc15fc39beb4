# KB370: an origin that was down during the switch from protocol version 1 paid a row twice

**Found by** a model tester. A body with an expiry five windows ahead was pending at a validator that stopped. The others switched, and a repeat paid the row. The validator returned 1.4 windows before the expiry and sealed the first body, which was paid too.

**Cause.** The fix of [KB237](kb237-pending-across-the-switch.md) measured its limit of 1.5 windows from the current time, while the commands measure it from the switch. A dropped body also came back from the WAL at a later restart.

**Fix.** An origin measures the limit from the timestamp in the proof of configuration 1, as the commands do, for each transfer that it logged under version 1. No format changes.

- A record's `retain_through` tells its version, so a second restart and a backup drop the same bodies, and no record of a later version is affected.
- A state sync applies the new configuration at the origin at once. If it precedes the proof, the nominal time of the switch's slot counts, which is never too late.
- The API forgets its entries by the time of the block before the change, since a state sync may skip days.
- Sealed and relayed batches need no rule: peers refuse an offer 64 slots after its target, and a restored batch is not proposed.

**Rejected, by reasoning.** Dropping only when the switch is executed: the record outlives that. A new record with the admission time: earlier releases could not open the WAL, and their records lack it.

**Tests.** `version_switch.rs` in the simulator (replay, state sync, backup, second restart, pause), and `a_distant_expiry_is_not_pending_after_a_state_sync_over_the_switch_to_version_2`.

**Cost.** 8 bytes for each pending transfer. A validator that is still cut off under version 1 half a window after the switch, admits a transfer, and restarts before logging it under version 2, may drop it. So may one that passes the switch by state sync, if halts had delayed the chain by half a window. Neither was run. The bank's resubmission pays it, and the promise "Accepted transfers" now states the exception.

**Remains ([KB291](kb291-resubmitted-version-1-body.md)).** Releases 0.2.0 to 0.3.1 keep such a body and log it again after the switch. If their validator is upgraded less than 1.5 windows before the expiry, the record looks like one of version 2.
