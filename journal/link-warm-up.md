# Warm-up of TCP links

## Problem

On 100 machines `large-transfers` had a p99 of 830 ms with 1,500-byte packets, although the machines had idle CPU. [peer-transport.md](peer-transport.md) assumed that
128 KiB of padding in the greeting warms a batch link for good. That opens the congestion window, but BBR also paces, at about three times the largest burst of one round trip.

One socket pair with the links' options, over a TUN device with a round trip of 146 ms, 1 Gbit/s and 1,500-byte packets. Each figure is the median of eight bursts, in ms beyond propagation.
"Restart" selects Reno and then BBR again, which derives a new rate from the whole window.

| Padding | Pacing, MB/s | 16 kB | 64 kB | 200 kB | Time of the padding |
|---|---|---|---|---|---|
| 128 KiB, as in 0.2.0 | 1.2 | 11 | 51 | 69; 188 at first | 505 |
| 128 KiB and a restart | 2.9 | 5 | 22 | 70; 166 at first | 506 |
| 512 KiB | 5.0 | 3 | 12 | 40 | 809 |
| 512 KiB and a restart | 10.5 | 1 | 6 | 18 | 809 |
| 1 MiB | 10.2 | 1 | 6 | 20 | 958 |
| 1 MiB and a restart | 20.8 | 1 | 3 | 9 | 957 |

The seal margin is 20 ms, and a full batch has 32 kB. The consensus lane had no padding, so it started at 0.29 MB/s (calculated), at which a proposal's third packet waits 10 ms.

## Options

| Option | Result |
|---|---|
| A larger greeting | It blocks every new link for the last column, also after a partition |
| Many tiny packets, since BBR counts packets | Not built. It would claim a rate that no path was tested for |
| CUBIC or Reno, which do not pace | They shrink an idle window unless a sysctl is set |
| Padding frames while the link is idle, with a restart before each | Chosen. A message waits behind at most one window |

With a restart before each window, the window grows about 1.65 times a round, and each round takes 50 ms to leave. Without, rounds took up to 152 ms.

The first version warmed a link once, to 12 MB/s, at 25 MB/s over all links. It overloaded the local emulator, and links stayed at 1 to 4 MB/s afterwards, so
any congestion can slow a link for good. Links are therefore checked every second, the target is 8 MB/s, and padding yields to received messages.
A link that has spent its 2 MiB only gets restarts.

## Result

16 validators in network namespaces behind a TUN delay line with the reference round trips, on an otherwise idle 32-core machine without AVX-512. Three alternating pairs of 15 s, in ms.
The new build also verifies [fewer certificates](cpu-profile.md), which matters little at this size and was not separated.

| | p50 | p99 | Maximum | Batches that missed their slot |
|---|---|---|---|---|
| `healthy`, 5,000 a second: before | 362, 363, 365 | 531, 536, 551 | 664, 608, 756 | 1, 0, 4 |
| After | 357, 359, 360 | 526, 525, 530 | 583, 584, 584 | 0, 0, 0 |
| `large-transfers`, 4,000 a second: before | 363, 363, 375 | 539, 538, 547 | 799, 788, 777 | 3, 3, 2 |
| After | 357, 360, 361 | 519, 527, 528 | 566, 583, 583 | 0, 0, 0 |

On a machine with a load average of 35 to 57, the p99 before and after was 756 / 541, 614 / 600 and 606 / 561 for `large-transfers`, and 574 / 556 and 724 / 1,021 for `healthy`.
The first pair was taken for a large gain, and was mostly noise. `fallback-storm` cleared in 4.4 / 4.5 s there, in one pair.

## Banks' connections

Only peer links limited their retransmission backoff to one second. When banks stayed stuck after a real partition, that was the first guess, and the limit now applies to all connections.
The guess was wrong: 106 and 1,267 transfers still stayed unfinished, because of the client's retry budget ([client-failover.md](client-failover.md)). The limit's own gain was not measured.
