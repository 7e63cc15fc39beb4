# KB405: a post-dated UUIDv7 of version 3 is paid again before its member migrates

Found by a model in the design of version 4. Fixed in two steps: at admission, and then in the ledger (the last section, which replaces "the remainder").

**Cause.** Version 3 ignores a UUIDv7's time, and forgets the id a window after its use. If that time lies after the switch, version 4 sees a dated id in its range without an entry.

| Option | Why not |
|---|---|
| Refuse every dated id until the member has migrated | Every member would stall at the switch |
| Refuse them from one window after the switch | It leaves ids whose time is in that window, and stalls a member that never needed a migration |
| Answer `unmigrated` at admission, by the index's record of ids that were ahead of the chain | That record also holds ids that were seconds ahead, and grows under version 4, so a member with a fast clock would be refused for ever |
| Search the whole history at admission for such members | Cold reads for every transfer of theirs |
| Read version 3's history during execution | The outcome would depend on history that a validator may lack |

**Fix.** The index records, for each member, the latest time of an id whose entry ends before its range. Version 4 makes no such entry, so the record stops growing at the switch, and a fast clock never enters it.
Admission answers `unmigrated` for an unmigrated member's dated ids up to that time, except imports, and the client then migrates. An index of 0.4.0 contributes its wider record once, at the upgrade; a member with a fast clock
has passed that time long before the switch. The client migrates for a dated id only after the usual number of refusals, or one faulty validator could start a migration that a large member can never finish.

The first fix left the known test failing: it never switches, so the regression also existed under version 3, where no migration can lift a refusal. There the client now reads the same time from `/v1/identity-usage`, once in a quarter
of a window, and checks only ids up to it against the statement. A process's first dated payment on a network that began before version 4 thus costs two or three more round trips. Validators of 0.4.0 cannot state the time.

**The remainder is a limit.** The chain state of version 3 has no trace of such an id, and nothing bounds how early it was paid. So a rule of the ledger would have to refuse every dated id of every unmigrated member.
A faulty origin can skip the check, and a validator that skipped the slot by a state sync has the record only if it later loads that slot's key list. Both need the bank to sign that id again, before it has migrated.

Release 0.4.0's client searched for such a use, so this is a regression, which its test shows. A model tester found two more effects, both fixed: `cancel` gave `cancelled` for the paid id, and a
submission before the id's range advised to submit it later. A cancellation now migrates first, and outside its range an unmigrated member's dated id is checked against the statement
(`a_uuid_v7_that_version_3_paid_long_before_its_time_is_found_and_not_cancelled`).

**Test.** `a_uuid_v7_that_version_3_paid_over_a_window_before_its_time_is_not_paid_again`, `a_post_dated_id_of_version_3_is_refused_until_its_member_has_migrated` and `post_dated_ids_are_recorded_across_a_restart_and_an_upgrade`.

A second tester had such an id renewed after its range, on the validators' absence of the whole id. For an unmigrated member the client now checks the statement before it believes that absence
(`a_uuid_v7_that_version_3_paid_long_before_its_time_is_not_renewed`). It still believes it if the statement is too long or cannot be read, and a user of the HTTP API has no such check.

## Lookups

A model tester's run on real processes found that the fix covered only admission: a lookup of such an id was `unknown` at an honest validator, which the checker reported as P6, and after its range a quorum attested that the whole id had expired. The API now treats the id as untracked, like a permanent id of an unmigrated member, so it is `indeterminate` in and after its range. Attesters refuse the absence of the whole id by the same rule, so a faulty validator cannot gather it from those that have the record.

## After a state sync

The remainder was first filed as a limit, which was wrong for one of its cases. A model tester then paid such an id twice with only honest validators, in one of three runs: a validator that was wiped after the switch
had state-synced, lacked the record, and admitted what two others had refused.

| Option | Why not |
|---|---|
| Refuse the dated ids of unmigrated members while the record is missing | Alone, it stalls banks whose validators were all replaced, until those have restored the whole history |
| Take the record from peers with the state, as the `f + 1`-th lowest of their times | A new exchange, which an observer cannot count, and a faulty origin could still skip the check |
| Put the record into the change that sets the version | Version 3 goes on paying such ids between the proposal and the switch |
| Voters refuse such batches | Validators without the record could not vote |
| The ledger refuses all dated ids of unmigrated members until it has the record | Every bank stalls at the switch, for as long as the slowest scans take |

**Fix: the chain agrees on the record (I7).** The earlier argument, that no rule of the ledger is possible, overlooked that validators can supply what the state lacks. After the switch each validator with an exact record
signs it in a governance record. `f + 1` equal reports of one set enter the identity state, and execution then gives `unmigrated`. A state sync brings the record under the chain hash, so its source can neither lack nor forge it, and a faulty origin pays nothing.
A faulty report is never equal to `f + 1`, so it cannot force a member to migrate either.

Equal reports need exact records. So the index lists the slots that it skipped, and all that release 0.4.0 inserted, and reads their blocks as they are restored. The scan ends with the agreement. If all validators were replaced before the switch, the first `f + 1` that have
restored the history end the wait. Before the agreement:

| Validator | Admission in version 4 | Lookup, absence of the whole id | `post_dated_until_ms` |
|---|---|---|---|
| Exact record | `unmigrated` up to the time | `indeterminate`, not attested | The time |
| Upgraded, and still scanning | The same by the wider record of 0.4.0; `overloaded` for other ids from before the upgrade | The same for both | The wider time |
| Skipped slots | `overloaded` for all dated ids of unmigrated members, except imports | The same for all | `2^48 - 1` |

The last column was a second hole, under version 3: the client took the first validator's answer, and one that had state-synced stated no time. The client now waits for one that knows it, and otherwise checks the statement.

**What remains** is the time until the agreement, in which the ledger still behaves like version 3. A faulty origin can use it, and so can a validator that state-synced under 0.4.0, if its index shows neither a gap nor foreign history and its scan is unfinished.
That index equals one that never skipped a slot. Distrusting all of them would stop the dated ids of every network that switches before its scans end: a year at 15,000 transfers a second takes about ten days at 6.5 ms a block (calculated). Validators of 0.4.0 run only version 3.

**Costs.** That scan, once for each upgraded validator, and one record for each validator at the switch. Beyond 5,000 members with post-dated ids, all other members share one time. A chain that starts in version 4 keeps its encoding.

**Tests.** `a_post_dated_id_of_version_3_is_refused_after_a_state_sync`, `false_reports_do_not_count_and_a_faulty_origin_cannot_repeat_a_post_dated_id`, `a_post_dated_uuid_v7_is_not_paid_again_through_validators_that_skipped_its_slot`, and on real storage `crates/storage/tests/storage/post_dated_ids.rs`.

Without the ledger's rule, two of the tests fail. Without the refusal of a validator that skipped slots, three others fail.

## The client's share of the remainder, and KB512

A faulty first validator could hide a member's post-dated time under version 3, and admit such an id after the switch, before the agreement.

**Fix.** The client takes the latest time among `f + 1` listed validators that agree, or else among all that answer ([KB863](kb863-long-statements-of-version-3.md) has the exception). For 30 days after the switch it keeps checking an unmigrated member's dated ids up to that time against the statement. It cannot prove the agreement, and the scans were calculated at ten days for a year's blocks.
An absence of the whole id is no longer final while the member has not migrated and its statement cannot be read (KB512). The expiry is open, and a renewal or a cancellation migrates first.

**Open.** After the switch, an id is sent unchecked if the statement is too long or unreadable. Refusing it would let one validator's false time stop a large member's payments. `a_post_dated_id_is_not_paid_again_if_the_statement_is_too_long_to_check` is expected to fail.
Callers of the HTTP API have neither check.

Tests: `a_faulty_first_validator_does_not_have_a_post_dated_id_paid_again` and `the_absence_of_a_whole_id_is_not_final_without_the_statement_or_the_migration`.
Costs: one round trip before a process's first dated payment in those 30 days, or 2 s if a needed validator hangs. The ended ids of a member with over 2,000,000 transfers stay open until it has migrated.
