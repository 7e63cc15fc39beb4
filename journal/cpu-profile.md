# CPU of a validator: profile and limits

## Problem

100 validators on one machine should use 13 cores with single signatures and 9 with bundles. **Both targets are still missed.**

## Profile

`perf` with frame pointers, on a busy 32-core machine with AVX-512. `healthy` ran with slots of 1 s and a quarter of the rate, and is scaled by four, which overstates statuses and other timed work.
The busy machine inflates everything, so only the shares count. Figures are ms of CPU a second for each validator, before the changes below.

| Thread | `healthy`, 100 validators | `capacity`, 4 validators | Largest parts (`healthy` / `capacity`) |
|---|---|---|---|
| `network` | 99 | 172 | Signatures 29 / 21; decoding and hashing 13 / 79; sockets and TLS 26 / 32; waiting and waking 15 in `healthy` |
| `jobs` | 61 | 42 | The Ed25519 library 53 / 29 |
| `consensus` | 54 | 295 | Cache misses in the pool's table of copies 11 / 120 |
| `ledger` | 21 | 220 | Undated fingerprints 4 / 31; resolving pending transfers 1 / 80 |
| API, both kinds | 18 | 413 | Spread over decoding, admission and HTTP/2 |
| Others | 27 | 154 | The statement index's checksums 2 / 32, whose chaining is a stored format |
| Total | 281 | 1,296 | The allocator has 21 / 127, mostly cache misses on its free lists |

No function exceeds 7%.

## The network thread's limit

Calculated for the reference load, from the costs in [signature-verification.md](signature-verification.md) and the plain epoll loop of [network-io-design.md](network-io-design.md), in ms a second:

| Work | With AVX-512 | Without |
|---|---|---|
| 168 signatures a slot in three certificates | 5 | 17 |
| 92 envelopes a slot, in groups of about 8 | 6 | 13 |
| 24 votes a slot as a collector, on average, one at a time | 2 | 5 |
| Decoding and hashing 15,000 transfers | 5 | 5 or more |
| Sockets and wake-ups, and AES-GCM | 19 | 19 |
| Limit | 37 | 59 |
| Measured, with bundles | | 88 |

So this thread alone needs 3.7 cores for 100 validators, and single signatures another 3.3 at 2.2 us each. Reaching the targets takes fewer signed messages, such as one signature for a relay's whole group.

## Changes

- **A, execution and decoding.** Undated fingerprints and statement leaves are hashed 16 at a time. Statement entries use a radix sort. Members, validators and tree nodes are found by offset.
  Tree levels are hashed in place, and the pending table neither hashes a body again nor allocates a list for each key. The parts were not measured separately.
- **B, certificates.** Three collectors send each certificate with different signers, and the signature cache covers only their overlap. The first verified one now replaces later ones of its statement.
  The first version kept them across a change of the roster, where a stale one could have got an honest sender banned.

Three alternating pairs of 14 s on an idle 32-core machine without AVX-512. `capacity` has four validators, where B hardly applies, so it shows A. Its validators were not pinned.

| | Before | A and B |
|---|---|---|
| `healthy` with bundles: cores | 22.6, 22.1, 21.8 | 19.9, 20.0, 20.2 |
| Of which `network`; `ledger` | 9.5-10.1; 2.0 | 8.8; 1.7 |
| p99, ms | 773, 758, 711 | 582, 582, 609 |
| Largest memory, MB | 121-125 | 122-126 |
| `healthy` with single signatures: finalized a second | 7,660, 10,498, 10,865 | 10,848, 10,890, 10,506 |
| `capacity`: cores | 4.85, 4.75, 4.56 | 4.30, 4.27, 4.14 |
| Of which `ledger` | 0.74-0.77 | 0.55-0.56 |
| p99, ms | 567, 561, 554 | 546, 546, 551 |

B alone, with bundles, was inconclusive on a later build and a contended host: 24.4, 24.1 and 23.2 cores before, and 22.3, 22.2 and 24.0 after, with a p99 of 1.4 to 2.0 s and 0.9 to 3.2 s.
That build also had a fault, since found in the simulator, that made verification jobs tiny.

## Not kept

The radix sort of A was later timed alone, on the 7,500 entries of a block with skewed members (medians of 301 blocks, three runs on a busy machine). For 100 members it took 20 to 25 µs against 63 to 72 for the
standard stable sort, and for 2,600 members 45 to 51 against 109 to 134. At two sorts a block it saved at most 0.7 ms a second, so the standard sort replaced it. `sort_unstable` took 197 to 234 µs.

Huge pages took 100 to 120 MB more in `capacity`, and saved 4 to 6% of the CPU for each finalized transfer, in two noisy pairs.

## Many banks

One run with 16 validators, 2,600 banks and 4,000 transfers a second on the busy machine: the validator with 1,000 more banks used 0.45 cores, 0.28 of them for HTTP, and their p99 was 906 ms against 876 overall.
With 8 validators, 3,000 banks and less contention it was 526 against 555.

All banks of the testbed present one certificate, so they are one client. Their 1,402 connections to that validator were charged 176 of the 179 MB that one client may hold.
