# KB405: a post-dated UUIDv7 of version 3 is paid again before its member migrates

Found by a model in the design of version 4. Open.

**Cause.** Version 3 ignores a UUIDv7's time, and forgets the id a window after its use. If that time lies after the switch, version 4 sees a dated id in its range without an entry.

| Option | Why not |
|---|---|
| Refuse every dated id until the member has migrated | Every member would stall at the switch |
| Refuse them from one window after the switch | It leaves ids whose time is in that window, and stalls a member that never needed a migration |
| Answer `unmigrated` at admission if the id's time is not after the member's latest post-dated id, which each index records (`FutureIds`) | Not built, and the most promising. That record also holds ids that were seconds ahead, so a member with a fast clock would stall at the switch, unless it is rebuilt for leads over a window. A validator that has synced a state lacks it, and a Byzantine origin skips it |
| Read version 3's history during execution | The outcome would depend on history that a validator may lack |

The migration imports such ids, so the exposure ends with it.

Release 0.4.0's client searched for such a use, so this is a regression, which its test shows. A model tester found two more effects, both fixed: `cancel` gave `cancelled` for the paid id, and a
submission before the id's range advised to submit it later. A cancellation now migrates first, and outside its range an unmigrated member's dated id is checked against the statement
(`a_uuid_v7_that_version_3_paid_long_before_its_time_is_found_and_not_cancelled`).

**Test.** `a_uuid_v7_that_version_3_paid_over_a_window_before_its_time_is_not_paid_again` is expected to fail.

A second tester had such an id renewed after its range, on the validators' absence of the whole id. For an unmigrated member the client now checks the statement before it believes that absence
(`a_uuid_v7_that_version_3_paid_long_before_its_time_is_not_renewed`). It still believes it if the statement is too long or cannot be read, and a user of the HTTP API has no such check.
