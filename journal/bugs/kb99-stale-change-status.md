# KB99: `configuration suspend` trusted validators that lag

**Found** by two model testers, on real processes. With two of three listed validators cut off from their peers, `suspend` never suspended the member. If they had missed a resumption, it printed "verified" for the earlier suspension, and the key kept paying. `set-address`, `propose`, `show` and `submit` used the same status.

**Cause.** The client took the median of the first three change statuses, signed its change count, and counted any acceptance as success. It reported success once its last known configuration had the effect, however old that was. Of two statuses it took the higher, so one liar blocked a suspension.

**Fix.** `governance/statuses.rs` asks every listed validator, and drops statuses below the highest proved slot. Each remaining validator gets the record for its own status. Success needs the proof of a slot that is stamped after the call: its `configuration_hash` names the last scheduled configuration, and the proved history must contain that one.

**False change numbers.** No served proof reveals the number, and one of two validators could lower the median. `propose` then wrote a change that could not be executed, and a suspension was a window late.

- Proved configurations give a lower bound (`count_proved_changes`), and a status below it is dropped. The bound misses cancellations, and changes that look like a member's own suspension or a validator's own move.
- `propose` and `show` take the number and validator index that all remaining validators or `f + 1` state, and no median. Otherwise they ask again after 500 ms, since an honest validator may be a slot behind.
  Then `propose` fails, `show` omits the changes, and both name what each validator states.
- A suspension is signed at once for each stated count. That was first rejected, since a liar collects records for later counts. But validators now resume a member only with a new key, which voids those records. Validators of 0.3.1 lack that rule, so under them a liar could suspend a member again that kept its key.

**Rejected.** The highest number: approvals of a number that is too high become valid later.

**Tests.** `lagging_endpoints.rs` in `crates/delmora/tests/testbed`. `a_suspension_is_signed_at_once_for_each_stated_count` uses a window that outlasts the command, so it needs no limit on time.

**Limit.** One liar stops `propose` until it is unlisted, or `f + 1` others are listed: with one status for each of two numbers, either can be the true one. If only liars are current, their number is used.
`one_of_two_validators_cannot_block_a_proposal` is expected to fail.
No client can fix this with today's API. A change of the set and its cancellation raise the number by 2 and leave no configuration. So the same verifiable proofs accompany "1" and "3", whichever validator is the honest one.
Taking the lower number would bring back the proposal that cannot be executed.

**A fix that was not built.** Each slot's proved `schedule_hash` covers the change count and the next validator index. A route that serves its preimage would let one honest validator prove both, and `fetch_confirmed_status` would ask for it when statuses differ.
The preimage names the coming leaders, so only operators should get it. Slots of protocol version 1 have no such hash.

**Cost.** A hung listed validator adds 2 s to each poll. Repeating a finished command fails in a halt, or if this machine's clock is ahead by more than `--timeout`.
