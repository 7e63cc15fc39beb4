# KB405: a post-dated UUIDv7 of version 3 is paid again before its member migrates

Found by a model in the design of version 4. Fixed for validators that executed the slot. **Open after a state sync;** see the last section.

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
had state-synced, lacked the record, and admitted what two others had refused. That validator can know that it skipped slots of version 3. Neither remedy is built:

- It refuses the dated ids of unmigrated members with `overloaded` while it lacks the record. Their banks then move, but stall once all their validators have been replaced.
- It takes the record from a quorum of peers with the state, as the highest time for each member. A faulty peer can then only force a member to migrate, and a validator without the record must say so.
