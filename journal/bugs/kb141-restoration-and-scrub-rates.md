# KB141: a restoration paused without need, and the scrub was slower than the chain

Found by a model that compared the documents' promises.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With its cold store down, a restoration paused after 2 GiB, even far below `local_budget_bytes` | Restored bytes counted as unevicted until an eviction step succeeded | Each step first limits them to the excess over the budget. Beyond that the pause stays, since a full disk stops the validator | `restoration_within_the_local_budget_does_not_wait_for_the_cold_store` |
| At 15,000 transfers a second, a pass needed 34 hours for each day of blocks | The rate was a constant 2 MiB/s | The bytes committed since the last step are added to it: 14 hours (calculated) | `scrub_reads_more_than_the_chain_grows` |

A higher constant was rejected: it costs an idle chain as much as a busy one, and a busier chain outgrows it again.

**Cost.** Each tier is read at the chain's rate of growth in addition: 3.1 MB/s at that load, and four more slots a second from the cold store.
