# KB70: no link could be made over a round trip above 2 s

- **Found by** two model testers, independently.
- **Symptom.** With a round trip of 2.2 s the chain advanced on its existing links, and halted once validators restarted.
- **Cause.** Every dial ended after 2 s without an answer. Further fixed limits lay behind that one: 10 s for a handshake at each end, 6 s for an acknowledgement, and 15 s for a QUIC Retry token.
- **Fix.** One dial per link outlives the short timeouts, for twice as long each time. The accept timeout and each link's acknowledgement timeout double when they expire and decay afterwards, and the latter is at least four measured round trips. QUIC was later [removed](kb16-backlog-on-narrow-links.md#removal-of-quic).
- **Rejected.** A growing timeout for every dial: after a long partition a hung handshake would delay the recovery by about the partition's length, and the overlapping dials would use descriptors without a bound.
- **Limit.** The kernel abandons a TCP connection attempt after about a minute.
- **Tests.** `one_dial_per_link_continues_after_the_connect_timeout`, which replaced a QUIC test, and `a_handshake_above_the_handshake_timeout_connects`, and the unit test of `AdaptiveTimeout`.
  A model tester judged that replacement weaker, because no real connect took over 2 s in it. In `a_peer_is_reached_although_every_connect_exceeds_the_connect_timeout`, a socket filter drops each attempt's SYNs for 2.5 s, and all lanes must carry data.
- **Cost.** One more descriptor per unreachable peer. After a timeout, the link's next failure within two minutes is detected after 12 s instead of 6 (fixed as KB113). While a link is down, any host can lengthen the accept timeout (KB115), so only their count bounds unauthenticated connections.
- **Result.** The tester's case passes. With a round trip of 8 s the chain also resumed after both restarts, over TCP and over QUIC.

## The same kind in the core

Found by a model's review, and reproduced in the simulator only. The tests are in `fault_cases::long_delays`.

| Limit | Effect | Fix |
|---|---|---|
| A request for attestations ended after 5 s | No `expired` proof over a longer round trip | The timeout doubles when a timed-out request gets its `f + 1` signatures, and falls with quick successes |
| A sync reply counted for 60 s | A laggard did not catch up | One timed-out request in `2^k` is retained `2^k` times as long. Attestations use the same rule |
| Only the last peer that was asked could supply configuration proofs, for at most 60.5 s | Later replies were dropped | Each peer with an unanswered request may reply once, at any time |

- **Rejected.** Doubling at every timeout: an assertion that peers refuse, or a partition, would hold a client's permits ever longer. Caching late signatures for a retry: the API batches claims, so a retry has another digest.
  A timeout from the measured round trip: statuses measure neither the batch lane nor the check.
- **Left unchanged.** `MAX_ROUND_TRIP_MS` and the backoff limits only make retries early. `MAX_QUERY_ATTEMPTS` can abandon a state, but range sync continues. The 5 s in a checker's queue contain no network delay.
- **Cost.** The first requests over a slow path fail, until the timeout has grown. If honest peers refuse an assertion, `f` late signers can double the timeout; each quick success halves it.
