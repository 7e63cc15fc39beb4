# KB99: `configuration suspend` trusted validators that lag

**Found** by two model testers, on real processes. With two of three listed validators cut off from their peers, `suspend` never suspended the member. If they had missed a resumption, it printed "verified" for the earlier suspension, and the key kept paying. `set-address`, `propose`, `show` and `submit` used the same status.

**Cause.** The client took the median of the first three change statuses, signed its change count, and counted any acceptance as success. It reported success once its last known configuration had the effect, however old that was. Of two statuses it took the higher, so one liar blocked a suspension.

**Fix.** `governance/statuses.rs` asks every listed validator, and drops statuses below the highest proved slot. Each remaining validator gets the record for its own status. Success needs the proof of a slot that is stamped after the call: its `configuration_hash` names the last scheduled configuration, and the proved history must contain that one.

**False change numbers.** No served proof revealed the number, and one of two validators could lower the median. `propose` then wrote a change that could not be executed, and a suspension was a window late.

- Proved configurations give a lower bound (`count_proved_changes`), and a status below it is dropped. The bound misses cancellations, and changes that look like a member's own suspension or a validator's own move.
- `propose` and `show` take the number and validator index that all remaining validators or `f + 1` state, and no median. Otherwise they ask again after 500 ms, since an honest validator may be a slot behind.
  Then, unless one proves its status (below), `propose` fails, `show` omits the changes, and both name what each validator states.
- A suspension is signed at once for each stated count. That was first rejected, since a liar collects records for later counts. But validators now resume a member only with a new key, which voids those records. Validators of 0.3.1 lack that rule, so under them a liar could suspend a member again that kept its key.

**Rejected.** The highest number: approvals of a number that is too high become valid later.

**Tests.** `lagging_endpoints.rs` in `crates/delmora/tests/testbed`. `a_suspension_is_signed_at_once_for_each_stated_count` uses a window that outlasts the command, so it needs no limit on time.

**One liar still stopped `propose`.** With one status for each of two numbers, either can be the true one. A change of the set and its cancellation raise the number by 2 and leave no configuration,
so the same configuration proofs accompany "1" and "3". Taking the lower number would bring back the proposal that cannot be executed.

**Fix of that.** Each slot's proved `schedule_hash` covers the whole governance state. `GET /v1/configuration/schedule` serves its preimage to operators. When statuses differ, `governance/proved_status.rs` asks every listed
validator, checks the hash before it decodes anything, and takes the first state of a slot that is stamped after the call. No hash or stored format changes.

- The validator chooses the slot. It keeps only 16 states, which a slow client's choice would miss.
- The highest proved slot is no sufficient bound: if the honest validator's tip timed out, a liar could prove an old number.

**What the preimage reveals**, from reading the code:

| Part | Who knew it before |
|---|---|
| Recent chain hashes and window starts | Every role, from slot proofs |
| Coming and failed leaders | Every role can compute them from the headers. No promise needs them to be secret |
| Configurations, counters and the slots of moves | Every role, from `/v1/configuration/changes` and the proofs |
| Dealings, encrypted coin shares, and the shares that a dealer revealed to its accusers | Auditors and all validators, also faulty ones, from blocks. The coin is unpredictable for those |

It holds no transfer, statement head or salt.

**Tests of that.** `one_of_two_validators_cannot_block_a_proposal`, `the_schedule_of_an_earlier_slot_proves_no_change_number`, and the API's `only_the_unaltered_schedule_proves_the_change_status`.
`one_of_two_validators_cannot_lower_the_change_number` keeps its assertions, with an honest endpoint that serves no schedule.
On real processes, with a validator of another network as the liar, `propose` failed before and now takes 0.9 s. Against validators of 0.3.1 it fails after 0.6 s, as before.

**Limit.** Without a proof, the earlier rule remains: with validators of 0.3.1, under protocol version 1, without an operator's certificate, and in a halt, where the command now waits 10 s first. If only liars are current, their number is used.

**Cost.** A hung listed validator adds 2 s to each poll. Repeating a finished command fails in a halt, or if this machine's clock is ahead by more than `--timeout`.

## Protocol version 4

**Fixed (T2).** A change number needs `f + 1` equal statuses or the proof of a schedule. That all current or all listed validators state it no longer suffices, so with fewer than `f + 1` of them, `propose` needs an operator's certificate and a running chain.
Tests: `the_only_listed_validator_cannot_state_the_change_number_without_a_proof` for all listed validators, and `one_of_two_validators_cannot_lower_the_change_number` for all current ones. Each fails with its earlier rule restored.
