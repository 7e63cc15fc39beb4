# KB96: the QUIC test of a one-way cut failed by chance

- **Found by** a model, in a test run on a loaded machine. 46 of 100 concurrent runs on six cores then failed.
- **Cause.** The test expected all queues to be empty at `Disconnected`, which holds after the sender's own timeout. In all 100 runs the receiver timed out first and closed each lane with a separate datagram, so the assertion raced with the last two.
- **Fix.** The test was wrong. It was changed to wait for the release before the heal. A second test kept the immediate assertion, under a cut in both directions.
- **Rejected.** Closing all lanes when the peer closes the consensus lane: that shows no failure of the path, and would drop the other lanes' messages.
- **Cost.** None.
- **Later.** Both tests were [removed with QUIC](kb16-backlog-on-narrow-links.md).
