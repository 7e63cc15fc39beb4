# Receipts that share their proofs

## Problem

On 100 machines a bank received 1,460 bytes for each 200-byte transfer, and again for each resent copy. Receipts took 4 to 5 s of `fallback-storm`, and a receipts file took 4.6 kB a transfer.
By the encodings, about 850 bytes were a receipt's three Merkle paths. The rest was the slot proof of 6.9 kB, which every response repeated. Each receipt also repeated its batch's whole list of skipped transfers.

## Options

| Option | Result |
|---|---|
| Send each distinct sibling once, and rebuild every path | Not built. Two hashes a transfer on the wire, and the client still hashes about 27 nodes for each |
| A multiproof whose leaves the client computes from what it submitted | Not built. It saves 96 bytes, but a response could no longer be decoded without its request |
| **A multiproof for each batch, with leaf hashes or with the transfers** | Chosen. Decoding hashes each tree once, and verifying a receipt hashes only its leaf. Responses and files use one table |
| The client requests every slot proof by itself | Not built: a round trip on the critical path |
| **Each connection carries a slot proof once** | Chosen. The response that has it can be late or cancelled, so the client waits 20 ms and then requests it |
| A file's line for each slot | Built first, and replaced: it reordered the receipts, and a test of the Python client showed that callers rely on the order. Four bytes a receipt keep it |

The new encoding only adds tags to the old one, so one decoder reads both. Without that, no order of upgrades would have kept banks working.

## Measurements

Four validators on a shared 32-core machine at load averages of 35 to 210, so times are noisy and bytes are not. One run each. A slot proof has about 0.7 kB here, a tenth of that at 100 validators.

`delmora load` with the reference load of 200 banks. The halt freezes two validators for 11.5 s. Bytes are all that the API's sockets sent. Processor time is that of the API's threads, admission included, and of the clients' threads.

| Case | Bytes a result, 0.2.0 / shared | API, microseconds a transfer | Clients, microseconds a transfer |
|---|---|---|---|
| Healthy | 792 / 311 | 45 / 47 | 38 / 35 |
| Halt | 868 / 409 | 75 / 88 | 80 / 84 |
| Halt, with resends every 2 s | 858 / 337 | 250 / 207 | 260 / 216 |
| Halt, on the bounded pipeline | 812 / 513 to 518 | 71 / 74 to 78 | 62 / 63 to 73 |

One file of 200,000 transfers, in bundles:

| Measure | 0.2.0 | Shared |
|---|---|---|
| Bytes a transfer in the receipts file | 4,637 | 201 |
| Processor seconds of `transfer submit --receipts` | 7.4 | 2.2 |
| Of `transfer status --receipts` | 4.9 | 2.3 |
| Of the validators during that lookup | 4.9 | 4.4 |
| Of `verify --receipts` | 3.0 | 1.1 |

## The order of a batch

Adjacent transfers of a batch cost 145 bytes each, and each further batch of a response costs its paths. The first guess for the backlog's 513 bytes was that members alternate within a batch.
That explains only the healthy figure. An origin that is behind also takes each member's transfers at random, which spread a request over as many batches as it had transfers.

The same network and load, for 13 s. Bytes a result:

| Origin | Healthy | Halt |
|---|---|---|
| Members alternate | 310 | 559 |
| Each batch is sorted by debtor | 265 | 536 |
| That, and a random turn takes an aligned run of 8 | | 308, 309 |
| **Chosen:** runs of 16 | | 275 |

In the simulator's `retry-storm` with 31 validators and three seeds, runs of 16 left the repeats at 3.0 to 3.9%, against 3.1 to 3.8%. The backlog cleared in 4.9 to 5.3 s instead of 4.4 to 4.8.
With 100 validators a slot proof is ten times larger and a block has more batches; that was not measured.

## What remains

The guess that proofs dominate a validator's time was wrong. With 200 banks a request has about ten transfers, and the profile is flat: no function has over 3%, and the I/O thread and the kernel have half.
That thread spends about 200 microseconds on each request. Fewer requests are the remedy, so the client's gap in a halt grows to a slot. A gap of 1 s delayed the simulated recovery from 5.4 to 6.6 s.

The 16 to 21 MB/s of one validator on real machines were not reproduced. Linux's default send buffer of 4 MB gives that rate on a path of 200 ms, but this is only a calculation.
