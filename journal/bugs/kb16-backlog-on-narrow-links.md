# KB16: a halt's backlog does not clear on narrow links

- **Found by** measurements of release 0.2.0, and reproduced by a model tester.
- **Setup.** 13 validators on one shared machine, blocks of 400 kB, 32% load and a halt of 20 s, which leaves 49 blocks. One run each.

| Path | QUIC | TCP |
|---|---|---|
| Unlimited | 1 block remained after 4 s | Not run |
| Downlinks of 26 Mbit/s, each transfer sent to two validators | 82 blocks remained after 74 s | 41 blocks remained after 74 s |

- **Cause.** Congestion collapse of batch requests. A batch that waited in a queue was requested from two or three peers, and again after a round trip plus the allowance. The allowance is measured with statuses, which overtake batches, so it did not grow with those queues. Each repeat added replies to them. In the simulator at 13 Mbit/s, replies took 1.2 to 2.0 MB a second of each validator, and uplink queues stayed at their limit of 4 s.
- **Fix.** The fetcher measures the delay of each peer's replies. While that of `f + 1` peers exceeds 300 ms, it asks one peer at a time, besides the proposer, and waits twice that delay longer (R4).
- **Test.** `the_backlog_of_a_halt_clears_on_narrow_links`.
- **Cost.** In such a congestion, a request to a silent peer is repeated up to 4 s later. The times of up to 1,024 requests are kept for each peer.
- **Later.** The wait applies below 300 ms too, since [KB2](kb2-floods-starve-banks.md).

| `bench retry-storm --validators 13` | Before | After |
|---|---|---|
| `--rate 1500 --max-block-bytes 200000 --link-mbit-s 13` | 25,183 unfinished | Clears in 35.6 s; seeds 2 and 3 in 36.3 and 13.9 s |
| `--rate 2400 --max-block-bytes 400000 --cpu-cost-factor 3 --link-mbit-s 26` | 18,864 unfinished | Clears in 14.0 s |

Rejected, measured on the first row:

| Option | Result |
|---|---|
| Only: a server sends a peer each batch once in 4 s | 3,977 unfinished |
| Only: a repeat waits 4 ms for each missing batch | 3,254 unfinished |
| Only: a fetched batch is passed on within the region alone | 28,903 unfinished |
| The fix with a threshold of 100 ms, and the first request waits for the reply delay too | Clears in 16 to 20 s, but together with the rules for the flood of [KB2](kb2-floods-starve-banks.md) that wait raised its maximum latency from 5.4 to 12.5 s |

## QUIC on narrow links

Real processes of release builds after the fix, with the same load and halt, on a shared machine whose load average was 10 to 190. A backlog has cleared when the pending bytes are back at their level before the halt.

| Validators and path | QUIC | TCP |
|---|---|---|
| 16, unlimited | 8 s | 3 s |
| 28, unlimited | 6 s | 14 s |
| 16, downlinks of 26 Mbit/s, each transfer sent to two validators | **Not cleared in five of five runs**, after 137 to 192 s | 60 to 85 s in five of five |

Two of each five runs had the rules of KB2, which changed nothing here. In four of the five, QUIC had a backlog before the halt too. It made 2.2 to 2.7 slots a second, and TCP 3.0 to 3.4.

The cause is not isolated. The suspect was the congestion controller, whose smallest windows together exceed the link's queue. Neither attempt cleared the backlog, in two runs each: a smallest window of 4 packets instead of 16, and that with no tolerated loss.
QUIC's higher CPU cost on that machine is not ruled out, and 100 validators were not run.

## Removal of QUIC

After those two attempts the transport was removed, with `quinn-proto`, `quinn-udp` and `reed-solomon-simd`. `network.transport = "tcp"` is still accepted, and `"quic"` is an error that names the step.
`Cargo.lock` still lists `quinn` as an optional dependency of `reqwest`, which is not built.

- **Cost.** At 1% packet loss on 100 machines, release 0.3.0 had a p99 of 566 ms with QUIC and 623 ms with TCP, in one run each. The target is 650 ms. The default was already TCP.
- **Tests.** `only_the_tcp_transport_is_accepted`. Tests of both transports keep their TCP half, and those of QUIC alone are deleted.
  One of those was the only test with a real round trip above the connect timeout, which the link proxy cannot produce. The unit test `one_dial_per_link_continues_after_the_connect_timeout` replaces it.

The upgrade was tried on real processes with four validators, in one run each. Release 0.3.1 accepts TCP under either setting, but dials only with the selected transport.

| Release 0.3.1 | Result |
|---|---|
| Rolling upgrade under load, from `"quic"` and from `"tcp"`, with a kill and restart of an old validator halfway | Each validator had three peers after each step. The chains were equal, and agreed with every answer |
| A validator with `"quic"` joins upgraded ones, at a reachable address | It joins, since they dial it |
| The same at an unreachable address | No link within 45 s. It joins after the setting is deleted |

Validators do not dial a retired peer, so a retired one with `"quic"` loses its links too. That follows from `build_topology` and was not run.
