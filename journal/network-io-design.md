# Network I/O: one thread, byte windows and raw public keys

## Problem

The goal was 300 messages/s and 3 MB/s each way, among 100 validators on one machine, in 15 ms of CPU a second and
15 MB per validator.

## Design

One `mio` thread drives rustls directly, with one read buffer and one write buffer for all connections. A task per
connection would need buffers for each of 297 connections; it was not built. A `send` call wakes the thread once, a
link's queued messages share a write, and a short read is not followed by one that returns EAGAIN.

On overflow a queue drops the newest messages. Discarding the whole queue would free memory sooner, but a burst
above the limit would then deliver nothing on every retry.

## Measurements

`cargo bench -p delmora-network --bench mesh`, median validator, on a 32-core virtual machine shared with compilers.

| Variant | Network thread, ms of CPU a second | Latency p50, ms |
|---|---|---|
| Lower bound: the same traffic from a single-threaded C epoll loop, no TLS or framing | 16.5, 14.7, 17.2 | |
| Chosen: wake on every message | 21.2, 23.1, 24.1 | 0.3 |
| Sleep 2 ms between turns | 25.0, 26.5, 23.2 | 1.5 |
| Sleep 8 ms between turns | 16.0, 18.3, 15.7 | 8.4 |
| BBR (the system's default) against CUBIC, two runs | 23.6, 20.1 against 23.9, 20.2 | 0.3 |
| Chosen, with the traffic sent as broadcasts, one run | 16.8 | 1.5 |

Memory is 9 MB. **The CPU goal is missed**, and on this machine plaintext TCP misses it too. In `perf`, the kernel
has 73% of the samples, and waking and switching threads about a third. AES-GCM and copies have about 3% each.

We expected sleeping between turns to merge wake-ups. At 300 messages/s a 2 ms period merges almost none and adds
timer wake-ups. 8 ms saves a quarter of the CPU but adds 8 ms to each hop of the critical path, so it was rejected.
The remaining lever is fewer messages.

## Assumptions checked in the source of rustls 0.23.49

| Assumption | Finding | Test in `tls/tests.rs` |
|---|---|---|
| A client must present a key | `client_auth_mandatory` defaults to true (`verify.rs`) | None; `identify_link` also refuses a session without a key |
| The peer proves possession of its key | Both ends call our `verify_tls13_signature`, and set `peer_certificates` only afterwards (`server/tls13.rs`, `client/tls13.rs`) | A forged identity fails in both roles |
| The session is authenticated once `is_handshaking` is false | It is false only after `start_traffic`, which follows the peer's Finished | Both ends identify the peer |
| Configuring ALPN makes it mandatory | **Wrong.** The server refuses a mismatch but accepts a client that offers none, and the client accepts a server that selects none (`server/hs.rs`, `client/hs.rs`). `identify_link` checks it | Other network, other version, no protocol |
| Every handshake runs the verifier | **Only without resumption**, which restores the peer's key from the stored session. It is disabled on both ends | None |
| Handshake input is bounded | rustls buffers up to 64 KiB (`msgs/deframer/buffers.rs`); we stop at 8 KiB | `tests/rejection.rs`, on sockets |

The validator key also signs votes. TLS 1.3 signs 64 spaces and a context string, whereas a Delmora message starts
with a length and a `delmora/` domain, so neither signature is valid as the other.

## Votes behind batches

A turn moved up to 128 KiB each way on every busy link before it polled the consensus lane again. The other lanes now yield after 512 KiB.
`cargo bench -p delmora-network --bench mesh -- --tcp --validators 25 --group-size 24 --rate 1440 --batch-bytes 500000 --warmup-s 2 --duration-s 2` sends 240 MB a second from each validator.
The runs alternated on 32 cores. The host was contended during the last one.

| | Before | After |
|---|---|---|
| p99 of votes, ms | 5.4, 4.9, 7.0 | 1.5, 1.4, 15.7 |
| p99 of all messages, ms | 20, 19, 26 | 19, 20, 104 |
| Network thread, ms of CPU a second | 467, 451, 520 | 492, 490, 627 |
