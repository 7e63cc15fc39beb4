# Peer transport: QUIC or tuned TCP

QUIC was later [removed](bugs/kb16-backlog-on-narrow-links.md).

## Problem

A link carries one burst per slot and then idles. BBR paces that burst at the rate that it has seen, and CUBIC shrinks its
window while idle and under loss. With 1,500-byte packets a batch then takes several cross-region round trips and misses its
slot. The goal was `healthy` at p50 370 / p99 520 ms and `packet-loss` at p99 650 ms, with no sysctl and no privilege.

## Options

- **Tuned TCP:** BBR per socket, and 128 KiB of padding on each new long-distance batch link. The idea is that BBR keeps
  its highest bandwidth sample while the application is the limit, so one burst warms the link for good.
- **QUIC** (`quinn-proto`) with a controller that assumes 1 Gbit/s until it sees ECN or over 5% loss. One connection per
  lane lets both transports share dialing, authentication, framing, windows and bans behind the `Stream` trait.
- **Parity below QUIC.** At 1% loss, 75% of 200 kB bursts lose a packet (calculated), and no controller saves that round trip.

100 two-core virtual machines, 1 Gbit/s, 1,500-byte packets, 15,000 transfers a second, 20 s a run, old and new
interleaved. The machines' tunnels use the same two cores, and their speed varies. Each entry is one run: p50 / p99 in ms.

| Variant | Host default | `healthy` | 1% loss |
|---|---|---|---|
| Untuned TCP | BBR | 446 / 770, 444 / 760, 448 / 843 | 547 / 976 |
| | CUBIC | 433 / 707 | |
| Tuned TCP | BBR | 415 / 591 | 539 / 843 |
| | CUBIC, also for banks | 437 / 722 | |
| QUIC without parity | BBR | | 460 / 721 |
| With parity | BBR | 410 / 581 | 427 / 718 |
| | CUBIC | 422 / 710 | 452 / 639 |
| Also the recipients' order, and faster loss recovery for banks | BBR | 416 / 589, 414 / 582 | 436 / 651 |
| | CUBIC | 430 / 646 | 476 / 1,154 |
| Also BBR for banks (chosen) | BBR | 418 / 626 | 440 / 707 |
| | CUBIC | 419 / 692 | 435 / 649 |

**The `healthy` goal is missed, and `packet-loss` is met in one run of two.** A run has 80 slots, so one slow proposer sets its
p99: the 692 ms run had 585 to 595 ms in three of its four 5 s periods. Later rows also contain unrelated commits.

QUIC is the default. Without loss, tuned TCP on BBR hosts is as fast and uses 23 cores instead of 27 on the same build. Under
loss QUIC's median is 110 ms lower, and it does not depend on the kernel's modules. Parity gains 33 ms at the median and cuts
batch requests from 6,551 to 1,043. Total traffic falls from 398 to 370 MB/s, and cross-region traffic rises from 30 to 33.

After a 10 s partition both transports resume within 0.3 s at a 70 ms round trip, and within 0.63 s at 200 ms. Backing off under
congestion is tested only on a model of a bottleneck. Below 5% loss the controller takes more than a CUBIC flow's share.

## Banks' connections

At 1% loss the clients failed over 107 to 162 times in 20 s: a lost probe or answer waited for TCP's 200 ms timer. Two changes,
measured together, left 0 to 3. Both ends set a 20 ms retransmission timeout, which needs Linux 6.15. On any kernel the client
repeats an unanswered probe, and that packet reveals the loss to TCP.

With CUBIC and loss, the median was 25 to 40 ms higher although the validators' stages were equal, which points to the banks'
connections. Selecting BBR there removed the difference. QUIC for banks was not built: their round trip is short, and it would
need HTTP/3 in both clients. A failover to another region still begins in slow start.

## Where the time goes

Means of the 414 / 582 run. The floor is calculated, with a 4 ms round trip inside a region.

| Stage | Measured, ms | Floor, ms | The difference |
|---|---|---|---|
| Wait for the seal, and the bank's link: the p50 less the other rows | 148 | 129 | Request timing, admission, receipts |
| Hop to the proposer (calculated) | 44 | 44 | |
| Seal margin | 20 | 0 | |
| Proposer's wait after the slot's start | 16 | 0 | Late batches and their verification |
| Proposal, until the prepare vote | 56 | 44 | An fsync of 4 ms, and 99 sends |
| Until the commit vote | 62 | 52 | An fsync and the collector's hop |
| Until the certificate | 63 | 52 | The same |
| Until finalized | 5 | 0 | An fsync |
| Total | 414 | 321 | |

| Attempt, one run each | p50 / p99 | Proposer's wait, ms |
|---|---|---|
| Default | 410 to 418 / 581 to 626 | 15 to 20 |
| Seal margin 5 ms (CUBIC for banks) | 412 / 648 | 30 |
| Every batch directly to the proposer | 425 / 727 | 19 |
| The same, with earlier verification and waiting for 99% of the transfers | 426 / 609 | 18 |
| Relays gather for 1 ms, and the proposer verifies at once | 423 / 607 | 20 |
| Batches of 12 kB, all direct, over twice the relays | 417 / 594 | 14 |

None was kept. The margin and the wait add up to about 35 ms whatever the setting, so we infer that the work of the last burst
is the limit: most of a block is sealed at one instant, and is then sent, hashed and verified on two cores. Leaders from the two
US regions only would lower the floor by 14 ms (calculated), but 33 of those 50 could be faulty.

The network thread used to sort links by peer index, which discarded the core's order of recipients. We expected the fix to
shorten the proposer's wait. It showed no gain beyond the noise.

## The network thread's CPU

A validator moves 3.4 MB and about 3,000 packets a second each way. An estimated roofline, in ms a second: AES-GCM 3, copies 1.5,
the kernel at 1.5 us a packet 9, and 660 wake-ups at 10 us 7. That is about 20.

The median validator used 73 to 93 with TCP and 118 to 143 with QUIC, so **the cost rose**. The whole machine was equally busy,
31 to 37%, because TCP receives and acknowledges outside this thread. One validator's profile with QUIC:

| Part | Share |
|---|---|
| Kernel; half of it switches and wakes threads | 36% |
| Signatures and hashes of small message groups, which this thread verifies itself | At least 16% |
| Allocator | 7% |
| Copies; AES-GCM | 2% each |
| The rest: `quinn-proto`, its driver and decoding, with no function above 2% | 37% |

Segmentation offload, `recvmmsg` and one acknowledgement per 16 packets are in use; their gains were not separated. Rounding
timers to 4 ms saved no wake-ups (675 against 661 a second) and was removed. A validator still sends about 500 acknowledgements
for 300 writes a second, because most messages are alone on their link. Delaying them to the next slot would delay loss recovery as much.

## The default is TCP after all

QUIC was made the default on the healthy and loss runs above, before any run with a halt. On 100 machines it then never cleared the backlog of a 20 s halt: 10 s after
the heal a validator received 75 MB/s, had no idle time and dropped 75% of its datagrams, while its senders kept retransmitting. Over TCP the same run decided its
window 7 s after the heal. The two tie without loss, so the default is the one that cannot collapse.

The padding of tuned TCP was later replaced: see [link-warm-up.md](link-warm-up.md). [cpu-profile.md](cpu-profile.md) adds signatures to the network thread's limit.
