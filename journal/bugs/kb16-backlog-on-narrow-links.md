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

## Still open: QUIC on narrow links

Real processes of release builds after the fix, with the same load and halt, on a shared machine whose load average was 10 to 190. A backlog has cleared when the pending bytes are back at their level before the halt.

| Validators and path | QUIC | TCP |
|---|---|---|
| 16, unlimited | 8 s | 3 s |
| 28, unlimited | 6 s | 14 s |
| 16, downlinks of 26 Mbit/s, each transfer sent to two validators | **Not cleared in five of five runs**, after 137 to 192 s | 60 to 85 s in five of five |

Two of each five runs had the rules of KB2, which changed nothing here. In four of the five, QUIC had a backlog before the halt too. It made 2.2 to 2.7 slots a second, and TCP 3.0 to 3.4.

The cause is not isolated. The suspect was the congestion controller, whose smallest windows together exceed the link's queue. Neither attempt cleared the backlog, in two runs each: a smallest window of 4 packets instead of 16, and that with no tolerated loss.
QUIC's higher CPU cost on that machine is not ruled out, and 100 validators were not run.

There is no test that is expected to fail. The simulator has no transport, and a run of real processes on a shaped link could pass or fail by chance.
