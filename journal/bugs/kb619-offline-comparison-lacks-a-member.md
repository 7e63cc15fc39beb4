# KB619: an offline comparison refused members that joined after the genesis

**Found by** a model tester.

**Cause.** The compared file was checked against the known members before the export, which carries the later configurations, was read.

**Fix.** A comparison with stored blocks accepts any member. A row of one that never joined is `missing`.

**Test.** `a_member_joins_with_a_quorum_of_valid_approvals`.

**Cost.** Offline, a mistyped member is a difference and not an invalid row. Both give status 1.
