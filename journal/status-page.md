# The status page after restarts and pauses

A model tester found four faults. Each was reproduced in Chromium on a devnet of 7 validators with 25 transfers a second.

| Fault | Before | Cause | Now |
|---|---|---|---|
| Low throughput after a restart | 4, 10, 17, 21, 25 at successive polls | Only slots that this process had timed were counted | 24 from the first poll. The rate uses block timestamps |
| `Ready` during a pause | For 5.1 s | Nothing changed until a request timed out | "Waiting for this validator" after 1.7 to 1.9 s |
| `Ready` after a pause | With 0 or 4 transfers a second | `network_slot` is then as old as the last block | "Delayed: the last block is 8 s old" |
| Empty chart after a restart in a halt | 0 slots | A validator that is catching up refused all summaries | 120 slots. It serves a closed range of slots that it has finalized |
| Fetched slots as the fastest | The lowest bars | A missing latency was drawn as 0 | Hatched bars of full height, with a legend |

| Rejected | Why |
|---|---|
| A rate period that ends 2 s before the clock in a halt | The page showed "halted" beside 9 transfers a second |
| Summaries in `/v1/status` | It has more readers than the summaries |
| Summaries in the browser's storage | A new tab would still be empty |

**Limit.** The page polls once a second and waits 1.5 s, so it can show `Ready` for the first 2.5 s of a pause. Latencies do not survive a restart.

Five tests in `tests/test_status_page.py` fail without these changes.
