# KB150: TCP links failed over a long round trip

- **Found by** a model tester, as a lead: nothing was finalized over TCP with round trips of 13 to 20 s.
- **Symptom.** With real packets delayed between two pairs of validators, links came up after two minutes and then kept closing with `ETIMEDOUT`, although no packet was lost.
- **Cause.** `TCP_RTO_MAX_MS` was 1 s, for a fast recovery from partitions. Over a longer round trip every packet timed out: `ss` showed windows of 1 to 6 packets, and about three quarters of the bytes as retransmissions.
  A busy connection then reached its user timeout. The API and the Rust client set the same limit.
- **Fix.** The limit is two measured round trips, from 1 s to Linux's maximum of 120 s. Peer links update it once a second; the API and the client set it from the handshake's round trip.
- **Test.** `the_backoff_limit_exceeds_the_round_trip` in `delmora-tcp`. `TCP_DEFER_ACCEPT` gives a loopback socket a long round trip without a privilege.
- **Cost.** None up to a round trip of 500 ms.

One run each, with four validators. The delay starts on connected links.

| Round trip | Before: first slot, links | After: first slot, links |
|---|---|---|
| 13 s | 230 s, closing repeatedly | 200 s, stable |
| 20 s | 350 s, closing repeatedly | 275 s, stable |
| 13 s with QUIC | 185 s, stable | Unchanged code |

The rest of that time is not a fixed limit. The dial and accept timeouts double until they cover a handshake, which took 110 to 140 s.
The caps on the core's deadlines cost only views, since a full coin view has no timer.

The kernel's limits remain: about a minute for a connection attempt, and 120 s for a retransmission.
