# KB711: a faulty validator holds a file by finalizing one transfer of each request

**Found** by a model tester. Of 1,000 rows, 98 to 173 were paid in 60 s, and a gateway cancelled valid payments.

**Cause.** Each receipt restarted the stall timeout. A canary had to be a transfer that was never sent, and a copy needed a newer request that was finalized. A file has neither once it is sent.

**Fix.** If the validator is late, escapes the stall timeout by receipts or claims, and the bank has had no new transfer for 750 ms, one standby gets a copy of the newest open transfer.
If its receipt takes under 1.5 s, and earlier transfers are still open a slot and a quarter of that latency later, all of them move. In a slow chain the validator resolves the earlier ones first, so nothing moves.

Counting an early `pending` as a fault was rejected: a validator that holds its responses, or refuses the rest as `overloaded`, would do the same harm.

The test runs 23 faults against files of 100 to 15,000 rows, and found three more ways past 3 s:

| Fault | Before, s | Change |
|---|---|---|
| It finalizes one request at a time, or only claims progress | 3.5 to 23.5 | The same copy |
| It claims a slot that does not exist | 3.3 to 3.6 | The claim counts for 1 s without its proof, instead of 2 |
| It is isolated or far behind | 3.1 to 3.4 | The first deferral of a large bank's resends is 1.5 s instead of 2. That is a tuned timer |

**Tests.** `faulty_home.rs` and `a_validator_that_finalizes_one_transfer_of_each_request_is_left`, which fail without the fix. The tester's script now pays all 1,000 rows, and the gateway all 100 transactions, in 9 s with its setup.

**Cost.** One copied transfer in 750 ms at most, within the backoff of canaries. Larger files are [KB900](kb900-large-file-at-a-faulty-validator.md).
