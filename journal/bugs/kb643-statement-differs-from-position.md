# KB643: a camt.053 closed with another position than the certified one

Found by a model tester. The account counts a currency from its first cap, and the report summed the whole cycle.

**Fix.** Earlier entries get their own `Stmt`, with `-UNCAPPED` after its id. It has an `AddtlStmtInf`, like that of a currency without a cap. Every other closing balance is compared with the proved account before the first byte is sent.

**Test.** `tests/gateway/test_feed.py`, `test_a_statement_separates_uncapped_entries_and_streams_any_position`. No cost.
