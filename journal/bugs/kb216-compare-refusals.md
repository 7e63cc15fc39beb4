# KB216: `reconcile --compare` refused unedited statements

**Found by** a model tester. It refused a statement without rows, and one in which a counterparty had used an id twice.

**Cause.** It applied the rules of a file that is to be paid, and kept one row for each id.

**Fix.** A compared file may have no rows, and may repeat an id under another expiry. A transfer matches the row with its expiry first.

**Test.** `payments.rs` of the testbed tests.
