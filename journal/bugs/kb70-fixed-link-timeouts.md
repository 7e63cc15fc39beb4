# KB70: no link could be made over a round trip above 2 s

- **Found by** two model testers, independently.
- **Symptom.** With a round trip of 2.2 s the chain advanced on its existing links, and halted once validators restarted.
- **Cause.** Every dial ended after 2 s without an answer. Further fixed limits lay behind that one: 10 s for a handshake at each end, 6 s for an acknowledgement, and 15 s for a QUIC Retry token.
- **Fix.** One dial per link outlives the short timeouts, for twice as long each time. The accept timeout and each link's acknowledgement timeout double when they expire and decay afterwards, and the latter is at least four measured round trips. A Retry token lasts an hour.
- **Rejected.** A growing timeout for every dial: after a long partition a hung handshake would delay the recovery by about the partition's length, and the overlapping dials would use descriptors without a bound.
- **Limit.** The kernel abandons a TCP connection attempt after about a minute.
- **Tests.** `tests::timeouts::a_round_trip_above_the_connect_timeout_connects` and `a_handshake_above_the_handshake_timeout_connects`, and the unit test of `AdaptiveTimeout`.
- **Cost.** One more descriptor per unreachable peer. After a timeout, the link's next failure within two minutes is detected after 12 s instead of 6. Any host can lengthen the accept timeout, so only their count bounds unauthenticated connections.
- **Result.** The tester's case passes. With a round trip of 8 s the chain also resumed after both restarts, over TCP and over QUIC.
