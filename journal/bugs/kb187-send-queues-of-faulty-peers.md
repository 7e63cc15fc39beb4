# KB187: each faulty peer held its own send queues

- **Found by** a model, while looking for KB20's mistake elsewhere. It is shown in a test of the network, and not on a validator process.
- **Symptom.** A peer requests history or batches, and does not read the replies or never connects their lane. Its queues retain up to 26 MB, which is 860 MB for 33 peers (calculated).
- **Cause.** The allowance counted one queue of each lane, since the recipients of a broadcast share one copy. Replies are not shared.
- **Fix.** All unsent messages have one budget of that size. Beyond it, a queue appends its frames to an unnamed file, which the connection reads in chunks through KB20's thread. Capacities and order are unchanged.
- **Rejected.** Dropping replies beyond a shared budget: faulty peers would then starve an honest laggard.
- **Test.** `unread_replies_to_faulty_peers_fit_the_memory_allowance_and_block_no_message`.
- **Cost.** One allocation for each message. Beyond the budget, a broadcast is written once for each backlogged recipient, and a link holds up to two queues on disk. Throughput was not compared.
