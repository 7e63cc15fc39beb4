# KB609: wrong states after a pause or a restart, and three faults of the status page

A model tester found them in a browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `halted` for one poll after a pause of 20 s | The time without a block included the process's own pause | While the core has not run for 3 s, and for 3 s afterwards, the reason is `behind` | `a_stall_by_an_own_pause_is_no_halt`, `a_pause_counts_from_before_the_next_run_until_shortly_after_it` |
| `catching up` for 5 s after a restart in a halt | The last block's age could be the validator's own downtime | It counts after 1 s if a peer is at the same slot and none is ahead | `a_peer_at_the_same_slot_shows_a_halt_soon_after_a_restart` |
| Selected text was cleared every second | Each refresh replaced every node | Only nodes that differ are replaced | `test_a_selection_outlasts_a_refresh` |
| The five-minute maximum was lost at a restart | The page kept 256 slots, which is 64 s | It keeps the latencies of five minutes | `test_the_maximum_outlasts_the_fetched_slots_and_a_restart` |
| An observer was called a validator | Fixed texts | They name the server's role | `test_the_page_of_an_observer_shows_its_lag` |

A page that is opened after a restart has only the latencies of the new process. The fixes have no cost.
