# KB150: TCP links failed over a long round trip

- **Found by** a model tester, as a lead: nothing was finalized over TCP with round trips of 13 to 20 s.
- **Symptom.** With real packets delayed between two pairs of validators, links came up after two minutes and then kept closing with `ETIMEDOUT`, although no packet was lost.
- **Cause.** `TCP_RTO_MAX_MS` was 1 s, for a fast recovery from partitions. Over a longer round trip every packet timed out: `ss` showed windows of 1 to 6 packets, and about three quarters of the bytes as retransmissions.
  A busy connection then reached its user timeout. The API and the Rust client set the same limit.
- **Fix.** The limit is two measured round trips, from 1 s to Linux's maximum of 120 s. Peer links update it once a second; the API and the client set it from the handshake's round trip.
- **Second cause.** Over 50 s no link connected. Dials then reach the peer about every 250 s, and its accept timeout, doubled to 20 s, decayed after 200 s.
  No timeout now decays while its link is down, and the accept timeout is at least two of the kernel's round trips.
- **Tests.** `the_accept_timeout_is_at_least_two_round_trips`, `the_accept_timeout_does_not_decay_while_a_link_is_down`, `the_time_while_the_decay_is_paused_does_not_count`, and `the_backoff_limit_exceeds_the_round_trip` in `delmora-tcp`. `TCP_DEFER_ACCEPT` gives a loopback socket a long round trip without a privilege.
- **Cost.** None up to a round trip of 500 ms. An accept timeout that a stranger has raised stays while a link is down (KB115).

One run each, with four validators. The delay starts on connected links.

| Round trip | Before: first slot, links | After: first slot, links |
|---|---|---|
| 13 s | 230 s, closing repeatedly | 170 s, stable from 65 s |
| 20 s | 350 s, closing repeatedly | 245 s, stable from 80 s |
| 50 s | With only the first fix: no stable link in 660 s | 845 s, stable from 245 s |
| 50 s with QUIC | Not run | Within 800 s, stable from 500 s |

The caps on the core's deadlines cost only views, since a full coin view has no timer.

The kernel's limits remain: about a minute for a connection attempt, and 120 s for a retransmission.
