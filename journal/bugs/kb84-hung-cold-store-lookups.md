# KB84: a hung cold store blocked `expired` answers that need no cold data

Found by a model tester on release 0.3.1. Two lookups of old transfers in a hung store made a transfer that had just expired `indeterminate`.

## Cause

All searches of the history shared two permits, and a search kept its permit until the store's timeout of 30 s.

## Fix

A search whose time overlaps no history table runs under the permits of the live index.

What remains: a search reads history from one window before its deadline, so on a chain with steady traffic it needs tables that are in the cold store, and is `indeterminate` while that hangs.

The attester had the same defect: it checked one assertion at a time, so one about cold history delayed all others for up to 30 s.
An assertion that the live tables cannot answer now moves to a second queue with its own thread. Those still wait for each other, also if their tables happen to be local.
A check of a reused id reads one block summary in the first queue, and waits if that block was evicted while its entry is live.
More threads without that distinction were rejected: any number of them can hang.

## Tests

`a_hung_history_delays_no_answer_of_the_live_index` in the API's tests, and `query_that_needs_only_live_tables_is_recognized_and_reads_no_cold_store` in the index's.
`a_hung_check_of_history_delays_no_check_of_the_live_index` in the simulator covers the core's two queues; no test hangs the node's thread.

## Case

The tester's script passes: three of three such transfers are `expired` while the old lookups hang.

## Cost

One more thread. Checks can take two fifths of a core instead of one fifth.

## The shared limit

A model tester hung the peers' cold store, and 24 concurrent old lookups made every fresh expiry `overloaded`: at the requester, both queues shared 16 open requests.
The core's limit, the API's permits and each client's batcher now exist once for each scope, which the requester derives from its own index. The outcomes of a local slot of version 1 are checked in the first queue.

Tests: `open_attestation_requests_for_history_delay_none_for_the_live_index` in the API, and the simulator's test above, now with 24 hung requests.
The first queue holds up to 32 assertions for each requester instead of 16. With a cold store, history tables are local for only about 10 s, so what waits in the second queue needs that store.

## Submissions

A model that reviewed the promises noted that a repeat got `indeterminate` from a store slower than 1.5 s, whatever its `timeout_ms`. It now waits that long, which also delays the other results of its request while the store hangs.
Test: `a_submitted_repeat_waits_for_a_slow_history_until_its_timeout`.
