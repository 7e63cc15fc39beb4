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

## Release 0.3.0 at the full load

`delmora bench healthy --duration 14` on 32 cores with AVX-512 saturates the machine: 24.0 and 24.2 cores with bundles at a p99 of 2.7 and 5.2 s, and 27.1 with single signatures, which finalize 13,400 a second.
Nearly empty blocks take 7.1 cores (one run, beside a compiler). A dependent load from 64 MB takes 360 to 710 ns there, so 100 validators mostly wait for cache and TLB misses.

The limits are calculated for warm caches from the costs above and in [signature-verification.md](signature-verification.md), with about 1,000 bundles and 100 ns for a table operation. Figures are ms a second for each validator, with bundles.

| Thread | Limit | Measured | Largest parts, % of the process |
|---|---|---|---|
| `network` and its lanes | 37 | 86 | Signatures 11; sockets and TLS 11; decoding 6; the signature cache 2 |
| `consensus` | 5 for three table operations per transfer | 52 | The table of copies 5; polling the components 5; superseded batches 2 |
| `ledger` | 8 for three table operations and the hashes | 27 | Index 4; fingerprints and statements 2 |
| `jobs` | 6 with one job a slot; 45 with single signatures | 26; 64 | 30 jobs a second, which are too small to batch well |
| `wal`, `archive-sync`, the index's threads, the API | Not calculated | 13, 11, 16, 13 | Statement checksums 3 |

### Changes

The shares are from one `perf` run of each build, on a contended machine.

| Change | Functions | % before | % after |
|---|---|---|---|
| C: `Batch::prefetch_bytes`, and keys read by the job's worker | `resolve_block`, `SlotLocations::new`, `prefetch_keys` | 6.6 | 5.1 |
| D: one loop for each table of the index | `search_memory` | 3.7 | 2.2 |
| C and D | `execute_block` | 9.3 | 5.6 |
| E: a retained certificate is not validated again | `validate_message` | 1.7 | 0.9 |
| None; not explained | `CopyIndex` | 4.6 | 7.2 |

Whole runs with bundles, alternated, of 10 or 11 s. They include the [limit on a lane's turn](network-io-design.md#votes-behind-batches). A † marks a contended host.

| | Before | C and D | Also `lto = "fat"` and `codegen-units = 1` |
|---|---|---|---|
| Without AVX-512: cores | 24.2, 23.0, 22.5 | 20.3, 21.4, 22.7† | 19.7, 19.7, 20.4† |
| p99, ms | 1,493, 980, 824 | 616, 713, 3,276† | 637, 591, 6,339† |
| With AVX-512, E and a low API priority: cores | 24.2, 23.3, 16.4† | 23.7, 23.6, 15.6† | 23.6, 21.9†, 14.6† |
| p99, s | 3.3, 4.6, 8.5† | 4.5, 2.0, 10.9† | 4.7, 3.5†, 11.8† |

**The machine with AVX-512 stays saturated, and shows no gain.**

### Not kept

| Option | Result |
|---|---|
| Fat LTO | 3 and 8% in the two clean pairs above, which is too few, for a much longer build |
| Huge pages; `SCHED_BATCH`; never returning pages | 24.3, 24.1 and 24.2 cores, all saturated, in one run each |
| Splitting signature batches, so that the library's tables fit the cache | With cold caches, 6% less at 67 signatures and 26% at 180, in a microbenchmark. Most batches are smaller |
