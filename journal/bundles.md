# Bundles

## Problem

Every validator checked every transfer's signature: a quarter of its CPU with AVX-512 IFMA and 45% without (`jobs` thread, table below).
A signature was also a third of a transfer's bytes, and banks sign in slow hardware modules.

## Options

Only the third was built. The others were rejected on paper.

| Option | Result |
|---|---|
| An indivisible bundle | Quotas, repeat suppression and retries act on single transfers. One new transfer would carry up to 127 repeats into a block |
| Each transfer points to a shared partial tree | One admitted transfer of 111 bytes would pin up to 8 KB, and `Transfer::as_bytes` would not be storable |
| Each transfer holds its own path, and batches merge paths into a multiproof | Logs, retries and lookups are unchanged. A pending transfer takes up to 275 more bytes, at its origin only |

- **The batch leaf holds a tag** in place of the signature, so receipts, outcomes and statements did not change.
- **One digest has one encoding.** Otherwise validators could disagree on a block's size or validity. A batch must merge runs, and a tag is refused as a single signature.
  `crates/types/tests/bundles.rs` tests both, and flips each bit of a run.
- **At most 128 transfers.** The Rust client sends at 12 KiB, about 60 transfers, and verification gains little past 64. There is no limit in bytes, because a run can be split between batches.
- **An origin takes a whole bundle in one turn**, and the member then skips one turn for each further transfer. Taking members' transfers alternately would make each a run with its own signature and path.
- **The client signs when it sends a request**, so no transfer waits for a bundle.

## Cost of a transfer

`cargo bench -p delmora-types -- bundles`: 3,750 transfers of 200 bytes, 200 keys, AMD EPYC. Microseconds per transfer, one run at a load average of 77 on 32 cores.
`DELMORA_DISABLE_IFMA=1` changes only the Ed25519 library; SHA-256 still uses AVX-512.

| Transfers per signature | 1 | 4 | 16 | 64 | 128 |
|---|---|---|---|---|---|
| Bytes | 200 | 161 | 142 | 138 | 137 |
| Decoding and hashing | 0.26 | 0.46 | 0.32 | 0.26 | 0.26 |
| Verification with IFMA | 3.6 | 0.67 | 0.33 | 0.11 | 0.12 |
| Verification without | 8.0 (13.2 in a second run) | 2.4 | 1.1 | 0.38 | 0.20 |

The floor of a bundled transfer is nine SHA-256 blocks: three for the body, two for its bundle node and four for its batch nodes. That is the decoding row, and from 64 transfers on signatures add about as much or less.

`healthy` on 100 two-core machines with 1,500-byte packets and untuned TCP, 20 s a run, alternated:

| Signing | IFMA | Cores in total | Microseconds per transfer and validator | Of which `jobs` | p50 / p99 (ms) | Largest RSS (MB) | Block space |
|---|---|---|---|---|---|---|---|
| Single | Yes | 28.1, 30.3 | 18.7, 20.2 | 4.6 | 440 / 755, 453 / 785 | 172, 169 | 37.5% |
| Bundle | Yes | 22.3, 23.1 | 14.9, 15.4 | 1.1 | 423 / 625, 428 / 695 | 146, 145 | 27.1% |
| Single | No | 41.5 | 27.7 | 12.5 | 476 / 818 | 143 | 37.2% |
| Bundle | No | 26.8 | 17.9 | 2.4 | 435 / 727 | 135 | 27.1% |

With bundles the network thread is the largest cost: 0.10 of a validator's 0.23 cores, the same as with single signatures, so it follows messages and not bytes.

## Single signatures without AVX-512

They did not get cheaper. A batch of 38, 375, 1,000 or 3,750 costs 40, 25, 17 or 13 us a signature, and 3,750 is a whole slot. The profile's largest item, 32%, is the serial squaring in point decompression,
which no batch size reduces. `ed25519-simd` requires IFMA, and the commonware library has no AVX2 code.

## `capacity`: not reached

| Setting | Result |
|---|---|
| 100 machines, 1,500-byte packets, 150,000 a second | 22,969 finalized a second. Twelve validators were still behind at the end, and 16 slots were not audited |
| The same, 75,000 a second | 61,994 a second, p50 1.5 s, and one validator was behind |
| Four validators and the generator on 32 shared cores | 137,717 a second with p99 5.7 s; 55,547 in a second run, whose generator lagged 0.8 s |
| The same on eight cores, which were saturated | 36,839 to 90,430 a second in six runs |
| The same at 75,000 a second | Sustained in 12 runs, p99 568 to 744 ms |
| Simulator, 100 validators, two cores and 1 Gbit/s | All finalized on the fast path; p50 491 ms, p99 2,913 |
| The same with 10 Gbit/s | p50 488 ms, p99 2,337 |
| The same at 1 Gbit/s, with 10 instead of 20 us for a transfer's admission and receipt | p50 439 ms, p99 601 |

On the 100 machines, the emulated network took 0.76 cores of the mean node at 150,000 a second, and the largest bank's validator had no idle time at 75,000, while it sent about 300 Mbit/s. That setting measures the tunnels;
a run with 60,000-byte packets is still missing. Past saturation, failovers resubmitted up to half of the load, and throughput fell instead of holding.

The first guess for the simulator's tail was the largest origin's link, since it sends each batch nine times; the 10 Gbit/s run refuted it. The limit is that origin's CPU: 39,000 admissions a second
share one modelled core with execution and verification. The last row is a changed cost model, not a changed validator. The model omits receipts' bytes, about 900 each by calculation, which would add 280 Mbit/s to that link.
The next steps are therefore a cheaper admission, and sending a batch's paths once for each response.

A validator pinned to two cores, in the first run of four, used 0.80 cores, or 5 to 6 us a transfer: ledger 23%, consensus 18%, API I/O 16%, network 12%, admission 11%, index 7%, archive 5%, signatures 4%, WAL 3%.
No function exceeds 5.3% on any thread. The limits on batches, pools, lanes and quotas scale with `max_block_bytes` or have room, so none was raised.

Two changes were then measured together, in three alternated pairs of 12 s at 75,000 a second on the eight cores. Their gain is within the noise.

| Cores of four validators | With IFMA | Without |
|---|---|---|
| Before | 2.77, 2.71, 3.27 | 2.93, 3.06, 3.04 |
| After | 2.35, 2.85, 2.90 | 2.86, 3.15, 3.14 |

- Sizing verification jobs by signatures instead of transfers cut their number by 40%. It was dropped.
- ahash replaced SipHash in execution and in the pending table. It was kept, because the index uses it for its keys too.
