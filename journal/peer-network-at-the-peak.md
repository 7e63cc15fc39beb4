# The peer network at the peak

## Problem

A validator receives up to 65 MB/s, and a relay sends several times that, through one thread. The memory budgets were sized for blocks of 2 MB. Two modules move messages through temporary files when those budgets are used up, and they had never been compared with dropping.

## The network thread

`mesh --validators 4 --rate 9000 --batch-bytes 64000 --group-size 3`: 194 MB/s in and 194 MB/s out took 0.39 cores, so 1.0 ms for each MB in either direction. One run over loopback, on a CPU without AVX-512, at a load average above 60.
By that figure a relay with 65 MB/s in and 260 out takes 0.33 cores, and a full link of 2.5 Gbit/s each way 0.6. The hashing of small groups, which the ingress does on this thread, comes on top.

| Share of the thread | |
|---|---|
| AES-GCM | 25% |
| All copies in user space: two when sending, three when receiving | 9% |
| The kernel's copies | 7% |
| Scheduling and wake-ups | 15% |

Removing copies with the unbuffered interface of rustls could gain about 5%, so it was not built. Recipients already share one payload.

## Budgets

They now follow `max_block_bytes` ([network.md](../docs/network.md#links)), so that honest traffic does not reach the files. Before, every synced block above 6 MiB did, at 1.8 ms of CPU for each MB ([sync.md](sync.md#changes)).
The default sum grew by 17 MiB, which a smaller window for old blocks pays for: five pieces instead of eight. That restoration can be slower than its pace of 32 MB/s from peers over 150 ms away (calculated).

## Dropping instead of files

The files stay. Dropping works only if every message is short, and the evaluation was by argument, not by a prototype.

| Side | Rule | Why it fails |
|---|---|---|
| Receive | Refuse a long message while the budget is used up | `f` peers that withhold a last byte refuse every honest block and proof |
| | Close the link that has held the most for the longest | A block on an honest slow link is that link. Faulty peers fill the budget in a moment, just before it completes |
| | Close a random one | 33 peers at 125 MB/s force five closures a second in 24 MB, and a block needs up to a second |
| | Give memory only to requested replies | A late reply must count, or a slow link never catches up. So each faulty peer that was asked once keeps one message: 33 times 6.2 MB by default, and 2.3 GB at the peak |
| Send | Drop the oldest queue | Faulty peers refill the budget with requests in 0.4 s, and the oldest queue is then an honest laggard's |
| | Drop all but the message in progress | That is 33 blocks, or 1 GB at the peak |

With messages of at most 1 MB, one for each link would fit in memory, and both modules could go. That needs [blocks in parts](sync.md#not-built-blocks-in-parts), states and proofs in parts, and no peer of release 0.4.0.
Closing does work for the kernel's buffers ([KB272](bugs/kb272-kernel-receive-buffers.md)), because a link's bytes wait there only while its complete messages are not processed, which a slow link does not cause.
