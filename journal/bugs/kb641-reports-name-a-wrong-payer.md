# KB641: a camt report named a wrong payer, or was invalid

Found by a model tester. `RltdAgts` came from the debtor's details, and a clearing system with a colon gave an `MmbId` of 47 characters.

**Fix.** Each entry names the first directory ids of the transfer's proved members. The feed's `document` stays the debtor's own. Treating details with another agent as absent was rejected: a BIC that moves later would hide old payments' accounts.

**Test.** `tests/gateway/test_feed.py`, `test_reports_have_the_members_agents_and_the_remittance`.

**Cost.** A report no longer shows a branch BIC.
