# KB69: a link that delivered nothing was never replaced

- **Found by** a model tester.
- **Symptom.** A TCP proxy between two halves of a network kept acknowledging its existing connections and discarded their data. The chain halted until a restart, although new connections worked.
- **Cause.** Only the transport judged a connection, by its acknowledgements. Nothing checked that data arrived.
- **Fix.** Every lane sends a keepalive after 5 s without output, and a lane that receives nothing for three acknowledgement timeouts (18 s at first) is closed and dialed again. The time is counted in checks of the network thread, and not while the receive window is full, so neither a local pause nor a backlog counts as silence. The greeting announces keepalives.
- **Rejected.** Empty padding frames as keepalives for 0.3.1 peers: those count against a fixed limit per connection, and such a peer has no receive timeout that they could serve.
- **Limit.** With a 0.3.1 peer, only silence on the consensus lane is detected. It closes all three lanes.
- **Tests.** `tests::timeouts` in `delmora-network`: `connections_that_a_proxy_discards_are_replaced`, `a_silent_lane_is_closed_only_if_its_peer_has_periodic_traffic_there` and `idle_links_and_links_with_a_full_window_stay_connected`.
- **Cost.** Up to 40 small packets a second per validator with 100 validators, and two socket options per link and second. A peer that is frozen for 18 s is disconnected even if its kernel acknowledges.
- **Result.** The tester's case passes. With one half on 0.3.1 the chain resumed after 19 s. Sixteen validators, half of them on 0.3.1, made no new connection in 70 s without load.
