# KB101: a counterparty's text made a CSV statement unreadable

**Found by** a model tester. After an incoming remittance of 4,096 bytes that starts with `-`, `reconcile --compare` refused the CSV that `statement` had written.

**Cause.** The export escapes text for spreadsheets, and the reader applied the field's limit to the longer, escaped text. The find's other two triggers are those of KB95.

**Fix.** The reader of an export removes the escaping, and the comparison escapes both sides.

**Test.** `a_csv_statement_matches_whatever_text_it_escapes`. The tester's script passes. There is no cost.
