# KB644: a huge position aborted the gateway

Found by a model tester. 200,000 transfers of 2^64 - 1 minor units needed 3.6 million `Bal` elements, which were built in memory.

**Fix.** They are streamed. The tester's lead about 17,576 currencies, each of which read the whole cycle, is fixed too: one pass buffers 4 MB of the following sections.

**Test.** `tests/gateway/test_feed.py`, `test_a_statement_separates_uncapped_entries_and_streams_any_position`. No cost.
