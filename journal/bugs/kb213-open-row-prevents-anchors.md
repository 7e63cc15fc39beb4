# KB213: one open row prevented all anchors

**Found by** a model tester. A file with a post-dated row saved the receipts of its paid rows without anchors or a warning.

**Cause.** The command returned exit status 3 before it fetched them.

**Fix.** It fetches them first.

**Test.** `payments.rs` of the testbed tests.

**Cost.** A run with open rows and new receipts ends up to 16 s later, or one timeout later in an outage.
