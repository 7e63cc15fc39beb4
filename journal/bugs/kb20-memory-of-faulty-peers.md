# KB20: faulty peers added memory beyond the budgets

- **Found by** a model's review of the documented memory budgets.
- **Symptom.** A peer that sends all but the last byte of a longest message makes the link retain it: 6.2 MB on the `sync` lane and 2.7 MB on each other lane, or 14 MB with the windows.
  In the test, 33 peers with one message of 3 MiB each held 104 MB. It was not measured on a validator process.
- **Cause.** Receive windows and message limits were per link. No budget covered all links together.
- **Fix.** Each lane has 6 MiB for its incomplete and unprocessed messages. Nothing waits for that budget. Beyond it a link has a window of 16 KiB, and a message above 72 KiB goes to an unnamed file.
  Votes and batches are smaller, so they never do. The ingress loads a file when its peer's turn comes, and only after the core has consumed the lane's previous one.
  A separate thread writes the files, and its backlog counts against the link's window.

| Option | Result |
|---|---|
| A shared budget for which links wait | Rejected: `f` peers that withhold a last byte block all others |
| The same with eviction | Rejected: such a peer equals an honest one on a slow link, so the timeout must grow, and then delays each honest message |
| Discarding unrequested sync replies | Not enough: chain hash queries go to every peer, and batches and proposals are not requested |
| Long messages in parts | Rejected: it changes the wire format, and the parts still have to be stored |
| Files for incomplete messages only | Not enough: a throttled peer's complete message waits in the ingress queue |

- **Tests.** `incomplete_messages_of_faulty_peers_fit_the_memory_allowance` now has real links and a limit of 9.3 MB, where its predecessor multiplied one decoder's size and allowed 80 MiB.
  `faulty_peers_that_occupy_the_budget_block_no_message`, `a_window_is_small_while_the_budget_is_used_up` and `a_message_that_cannot_be_spilled_is_followed_by_a_reset`.
- **Cost.** One thread. Faulty peers can cause unsynced writes at their links' rate, and make honest peers' long messages pass through the page cache. So can a catch-up with over 6 MiB in flight. Throughput was not compared.
- **Limit.** A link still has up to 88 KiB of messages and its TLS buffers, which the fixed allowance covers. The kernel's socket buffers are in no budget ([KB272](kb272-kernel-receive-buffers.md)).
