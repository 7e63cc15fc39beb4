# KB1033: a faulty peer's reconnections had no limit

- **Found by** a model tester, as a lead. A test then showed it.
- **Showed as** 60 connections in 3 s to a peer that closed each after its handshake, and 39 accepted ones in 0.1 s. Each costs a handshake and a resend of the state, and permits 2 MiB of padding that no budget covers.
- **Cause.** A closed link was dialed again within 50 ms. Accepted handshakes were limited only by source address, to ten a second.
- **Fix.** Each link has a token bucket of one connection a second. Dials wait after a burst of 8, and accepted connections are refused after 16.
- **Rejected.** One limit for both: two ends whose tokens return at different times would refuse each other's dials for ever. A padding budget across connections: release 0.5.0 pads each new connection in full.
- **Tests.** `a_peer_that_closes_each_dialed_connection_is_dialed_at_a_limited_rate` and `a_peer_that_keeps_reconnecting_gets_connections_at_a_limited_rate_and_can_return`.
- **Cost.** A link that has failed more than 8 times in quick succession returns up to a second later, or up to 9 s later if only its peer's dials had succeeded and have now stopped.
- **Limit.** A faulty peer still gets 2 MiB of padding a second on each of its three links.
