# Isolation between API clients

## Problem

Limits applied to each connection and counted body bytes. One client took 1,076 MiB with 400,000 small requests in a halt, 2 GB of
kernel send queues with 512 stalled streams, or every connection and descriptor. Yet one test certificate or loopback address
legitimately carries a thousand banks, and health probes share that address.

## Options

| Resource | Rejected on paper | Chosen |
|---|---|---|
| Memory | Fixed counts of requests and streams for each client: no value suits both one bank and a thousand | One budget with a dynamic threshold for clients, the same for their connections, and 16 KiB guaranteed to each connection |
| Kernel queues | `SO_SNDBUF`, which caps throughput over long round trips | `TCP_NOTSENT_LOWAT`, and `SO_MEMINFO` charged every 250 ms |
| Connections | Refusing the new one, which refuses a probe from the same address | Closing an idle one of the largest client |
| I/O thread | A lock around computations, which misses HTTP parsing and TLS | A run queue for each client, and in it one for each connection |

## Measurements

`cargo test -p delmora --test testbed client_limits -- --nocapture`, a debug build at load averages of 28 to 68. Peak resident memory in MiB:

| Charges | 400,000 requests, connection by connection | Then 400,000 more at once |
|---|---|---|
| 6 KiB a request, 512 bytes a stream entry, reads yield after 32 KiB | 331 | 591 |
| 7 KiB a request, reads yield after 4 KiB | 297, 304 | 524, 469 |
| 1 KiB a stream entry | 250, 280, 258 | 343, 357, 375 |

The HTTP/2 library decodes all that it can read before the first request is charged, and its tables of open and reset streams never shrink.
512 stalled streams now take 88 MiB and 19 MiB of socket queues, and 4,096 idle connections 70 MiB.

## Is the private executor needed?

Yes. `h2load` kept 200 connections with 50 status requests each open at one of four validators, while two banks at another address sent it 1,000 transfers a second. Three alternating runs of 8 s:

| | Task groups | `tokio::spawn` |
|---|---|---|
| The banks' p99, ms | 285, 282, 285 | 619, 631, 571 |
| The flood's requests, thousands a second | 76, 78, 93 | 58, 58, 75 |

With [a thousand banks](many-banks.md), the I/O thread took 0.38 and 0.27 cores with task groups, and 0.38 and 0.31 without.
