# KB680 and KB682, the validator's side: shared validators stayed saturated

Found by a model tester on 100 machines. After a halt or an overload, validators that 1,800 small banks shared did not serve them again while the load lasted. The largest bank on those validators starved too.

**Cause.** Delay became more work in several ways, above all through 40 open requests for each bank, which every move resent. [shared-validators.md](../shared-validators.md) has each loop, its bound, the measurements and what failed.

**Fix.** Late small requests close their window. Probes, handshakes in progress and admitted work are protected from new work, and a large bank keeps a share of a saturated I/O thread.

**Tests.** `late_small_requests_close_the_window_while_the_server_has_many`, `a_full_window_grows_while_only_the_io_thread_is_late`, `a_new_request_does_not_wait_for_the_resumed_ones_of_its_connection`,
`the_turn_of_a_backlog_grows_with_the_time_that_the_other_groups_take`, `handshakes_in_progress_are_replaced_only_once_they_stall`, `a_handshake_finishes_while_the_io_thread_is_busy`, `further_connections_of_a_client_replace_only_its_own`,
`thousands_of_clients_leave_memory_for_their_admitted_requests`, `probes_are_answered_on_a_connection_whose_requests_are_refused` and `requests_that_wait_for_a_proof_share_the_polls_for_a_checkpoint`. The thread priorities have none.

**Cost.** In a halt, a small bank's transfers beyond 4 KiB wait in its client, and so take one more round trip and slot. At the limit of handshakes, a new one can be refused. A flood from one client can take a fifth of a saturated I/O thread.
The first version of the memory reserve caused [KB910](kb910-unread-probes-fill-the-reserve.md).
