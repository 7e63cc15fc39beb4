# Ed25519 backend and hashing of batches

## Problem

Every validator verifies 15,000 transfers a second and has 130 ms of CPU a second for everything.
`ed25519-zebra` needs 10-16 us a signature in batches of 1,000, or 160-240 ms a second. Validators with
different CPUs must also accept exactly the same signatures, or they disagree on a block's validity.

## Measurements

`cargo bench -p delmora-types`, AMD EPYC with AVX-512 IFMA, 200-byte transfers, keys taken in turn from 200.
Other builds were running, so identical code varied by up to 1.5x; ranges cover two runs. Microseconds per signature:

| Batch size | commonware 2026.10, AVX-512 | zebra 5, AVX2 | commonware, portable (one run of a separate program) |
|---|---|---|---|
| 1 | 22-23 | 55-63 | 73 |
| 2 | 62 as a batch, 21 alone | 49-55 | 150 |
| 4 | 31 as a batch, 21 alone | 39 | 92 |
| 6 | 19-20 | 37-38 | |
| 8 | 14-16 | 34-37 | 62 |
| 38 | 8.2-9.2 | 22-32 | 55 |
| 67 | 6.4-9.1 | 22-31 | 49 |
| 375 | 4.0-5.6 | 15-20 | 29 |
| 1,000 | 3.8 | 11-16 | 18 |
| 3,750 | 2.9-3.1 | 12-13 | 14 |
| Signing | 8-12 | 29 | 29 |

## Choice

- **commonware with AVX-512 IFMA, zebra elsewhere**, detected at run time, so one binary runs everywhere. Using
  commonware alone would be simpler, but its portable code is up to three times slower than zebra. Its NEON code was not
  measured, so Arm uses zebra. Without IFMA, the reference load costs about 0.2 cores more per validator.
- **Under 6 signatures, one at a time.** A commonware batch has a fixed cost of about 120 us.
- **Signing follows the same selection.** It matters to load generators and to coin views.
- commonware signs only `varint(len(namespace)) | namespace | message`. That equals our layout for domains
  under 128 bytes, so the wrapper splits the message. Any other message, such as a TLS transcript, goes to zebra.

The batch size matters as much as the library: the same 15,000 transfers cost 130 ms in batches of 38 (one origin's
batch) and 57 ms in batches of 1,000. Callers therefore merge all pending batches and votes into one call.

The library is marked alpha, so it is pinned. `tests/zip215.rs` compares both backends with zebra's single
verification, alone and inside batches of 2 to 17: all 196 pairs of small-order encodings, torsion components,
non-canonical `R`, an unreduced `s` and random bit flips. The `ed25519` fuzz target does the same. Neither found a difference.

## What remains

A profile at size 1,000 is spread over the library's point decompression, multiscalar multiplication and SHA-512.
The wrapper costs about 0.1 us a signature (3.81 ms for the backend, 3.90 ms through `GenesisVerifier`, in one run).
Caching decompressed keys was planned and dropped: the batch interface takes only key bytes, and decompresses each
distinct key once per call. Going lower means larger batches or curve arithmetic of our own.

Two later attempts, on an AMD EPYC with AVX-512 beside compilers:

- **Small batches are split** (kept). For up to 384 points commonware builds 5 kB of tables for each, up to 2 MB, and a validator's caches are cold. In `healthy` with bundles on 48 validators, the jobs' signatures took
  0.53 of the ledger thread's CPU time, which serves as the control. In equations of at most 24, 48 and 72 signatures they took 0.47, 0.47 and 0.40, in one run each. That is 1 to 2% of a validator.
- **Decompressed keys for zebra's path** (removed). Its batch takes only key bytes, so this needed the batch equation of ZIP-215 in 30 lines on `curve25519-dalek`. It passed `tests/zip215.rs`, but every block's validity would rest on cryptography of our own.
  The gain that we forgo was about 3% of a validator in `healthy`, and in us for each signature, alternately:

| Signatures, keys | zebra | Decompressed keys |
|---|---|---|
| 67, 67 | 26.8, 28.6, 26.9 | 23.1, 22.6, 22.2 |
| 300, 200 | 16.1, 15.6, 15.7 | 12.8, 12.9, 12.6 |
| 2,000, 2,000 | 17.4, 16.8, 16.9 | 12.4, 12.3, 12.1 |
| 3,750, 200 | 8.5, 8.3, 8.6 | 8.1, 8.0, 8.2 |

## Hashing

`Batch::decode` computes seven SHA-256 blocks for a 200-byte transfer: three for the body, two for the leaf and two
for an inner node. commonware's `hash_many` hashes 16 messages of equal length at once. Nanoseconds per transfer:

| | Batch of 38 | Batch of 1,000 |
|---|---|---|
| Leaves and inner nodes 16 at a time | 470 | 400 |
| Also the bodies, and an ASCII check before UTF-8 validation; equal sizes | 310-340 | 220-250 |
| The same; mixed sizes | 460-480 | 270-400 |

That is at most 7 ms a second, so bodies are not sorted by length to fill the lanes. The body hash is kept, and
serves as the fingerprint of the exactly-once rule and as the input of receipts, so no body is hashed twice.
