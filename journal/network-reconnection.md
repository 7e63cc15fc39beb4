# Reconnection after partitions and restarts

## Problem

The first block is due 1.5 s after a 10 s partition heals, but TCP doubles its retransmission interval during a
partition, so a connection can stay silent long after the path works. A validator that vanishes and restarts also
leaves its peers with connections that look healthy. The remedy must not drop slow, lossy links.

The link proxy cannot show the first problem, because its kernel acknowledges the data. This kernel has no netem,
so `crates/network/benches/packet_path.py` delays and drops packets on a TUN device.

## Bounding the backoff

Longest gap between messages minus the partition's length, in seconds, at round trips of 70 / 200 ms. Two
validators, 60 messages/s, the worse direction of one run each.

| Partition | Kernel defaults | `TCP_USER_TIMEOUT` 6 s, thin linear timeouts, redial every 250 ms | Also `TCP_RTO_MAX_MS` 1 s (chosen) |
|---|---|---|---|
| 2 s | 0.42 / 0.55 | 0.83 / 0.27 | 0.24 / 0.61 |
| 4 s | 1.00 / 3.28 | 1.20 / 3.56 | 0.43 / 0.44 |
| 10 s | 8.55 / 4.47 | 0.20 / 0.73 | 0.48 / 0.59 |
| 30 s | 8.43 / 25.16 | 0.22 / 0.69 | 0.26 / 0.60 |

The user timeout repairs long partitions and the retransmission cap repairs short ones. Thin linear timeouts apply
only with under four packets in flight, and showed no gain at this message rate. They remain for links that carry
only statuses on kernels without the cap; that case was not measured.

Attempts overlap (one every 250 ms, each for 2 s), because the kernel repeats a SYN only after 1 s and a 250 ms
connect timeout would never succeed on a 600 ms link.

False drops: 8 validators for 55 s at 200 and 600 ms with 1% and 5% loss had none, with a user timeout of 6 s
and also of 2 s. We kept 6 s. The cap already covers short partitions, the timeout also applies to a receiver's
backpressure, and a drop costs a handshake and a state resend. 6 s plus the 2 s status interval still ends
before a 10 s partition does.

## Who dials

| Option | Round trips until data flows both ways after a restart |
|---|---|
| Only the lower index dials | Unbounded for a restarted higher index: it waits until the peer detects the loss |
| The higher index asks the lower to dial, over an authenticated connection | 5, calculated |
| Both dial, and the newest connection wins (chosen) | 3, measured: 0.22 s at 70 ms, 0.61 s at 200 ms |

Simultaneous dials need a tie-break, or each end closes the connection that the other kept. Authenticating a link
cancels the local attempts for it, so one case remains: an accepted connection completes after a dialed one. The
lower index refuses it if the two handshakes overlapped. A wrong guess closes the link and costs one redial.

## Mistakes

- A frozen peer's kernel acknowledges small consensus messages, so the peer stayed connected while its batch lane
  timed out, and that lane's queue kept up to 6.5 MB. A lane that timed out now drops messages until it reconnects.
- On an overloaded machine the dial timer ran before pending connect events were handled, so it started redundant
  attempts and expired good ones. It now queries the socket first. Connecting 150 validators on 4 contended cores
  took 49 and 63 CPU-seconds before, the second run still reconnecting after 14 s, and 43 and 46 after.
  400 validators on one contended machine had not connected after 25 s before the change, and were stable after 45 s
  with it (one run each, under different background loads, so not a comparison).

## Lanes that were never dialed again

The topology test failed once in CI, and 3 times in 900 concurrent runs. A batch or sync dial that failed after the consensus lane had connected marked the peer as unreachable,
and only a new consensus connection or the peer's own dial cleared that mark. The mark now counts only while the consensus lane is being dialed.
After that change none of 2,400 runs failed.

## Retransmitting every third of a second

After a cut of 2 s, each direction of each link waited up to 1 s for its retransmission timer, since `TCP_RTO_MAX_MS` accepts nothing lower.

| Option | Result |
|---|---|
| A second connection beside a stalled one | Not built: three round trips, a handshake for each link, a cold congestion controller and a resend of all state |
| Catch-up over the idle sync lane | Not built: it helps only laggards, and release 0.4.0 bans a request on that lane |
| The acknowledgement timeout just ahead of the stall's age (chosen) | Linux never sets the timer beyond that timeout, so it retransmits at that distance. The connection and its state survive |

The stall's age is taken from the last check that saw no recovery, which overestimates it by up to 200 ms, so the interval is 110 to 350 ms. A slow path is left alone.

Longest gap between messages minus the cut, in ms, for the worst of four validators over the TUN device. One run each; the table above has 240 and 610 for a cut of 2 s before.

| Round trip, ms | Cut of 1.6 s | 2.0 s | 2.4 s |
|---|---|---|---|
| 2 | 34 | 103 | 122 |
| 70 | 108 | 110 | 100 |
| 200 | 225 | 251 | 237 |

**Cost.** A network thread that is over 150 ms late during a stall lets the kernel close that connection. Eight validators ran for 25 s at round trips of 70 and 200 ms with 1% and 5% loss, and none of their 84 connections closed.
With half of the processes stopped at any time, for 200 ms each, no validator saw more than one reset in any of those four settings, and in two of them none did. The base commit was not run; it closes only after 6 s.
The check takes one system call for each link that has sent data, five times a second.
