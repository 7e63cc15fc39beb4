# KB55: while history had a gap, a lookup named another payment

Model testers looked up an old payment, with its expiry, at a validator that was restoring its history. It answered with the slot of a later or an earlier use of the id.

A failed history query replaced only `unknown`, and an index entry that ended before the deadline counted as the answer. Now every failed query with a deadline gives `indeterminate`, and such an entry is checked against the history, where no use means `expired`.
Before the deadline, a pending body outranks that entry.

Test: `a_lookup_without_the_history_names_no_other_use`. Both testers' scripts pass. Cost: one more history query for an id with an earlier use.
