# Looking up a million transfers

## Problem

On a four-validator devnet, `transfer status` on a million rows took 30 s and running the finished
file again took 37 s, while `reconcile` verified the same transfers in 2.2 s (load average 48 to 64
on 32 cores, one run each). The client used 11 s of CPU, so it was waiting. Sequential requests of
1,000 keys showed where: 8.5 ms for slots only and 14.9 ms with receipts, and the client made both
requests for every key. A receipt was 763 bytes, over three times its transfer.

## Options

| Option | Result |
|---|---|
| Ask for receipts in file order | Not tried: with hashed ids in a reordered file, each request reads every block |
| Ask for each key's slot, then for receipts in slot order | The state above. It remains for keys in sparse blocks |
| Ask for the slot of one key in 250, and download the blocks that two samples point to | Chosen |

The download goes through the block follower and not `GET /v1/blocks/{slot}`, because a block can also
hold a skipped transfer with one of the keys, and only a chain proof tells which one was applied.
Receipts are built from the block locally. A repeated submission now starts with this lookup, and
signs and sends only the rows that it does not find.

## Results

Wall time for a million rows. The machine was shared, so only the first line is a controlled comparison.

| Change | Before | After | Load average |
|---|---|---|---|
| Download dense blocks: `transfer status`, old and new alternating | 30.7, 32.3, 22.1 s | 4.9, 5.3, 3.6 s | 58-82 |
| The same, for a repeated `transfer submit` | 37.1, 38.7 s | 4.1 s | 56-64 |
| Skip the per-key requests if the sample finds nothing more: first `transfer submit` | 38.0, 46.8, 47.0 s | 30.3, 30.3, 29.5 s | 56-96 before, 28-31 after |
| Download dense blocks: Python lookup | 56.6 s | 19.2, 16.5, 15.8 s | 50 before, 26-32 after |

In Python I first trimmed the decoder and cached the upper part of Merkle paths. That took 100,000 lookups
only from 5.8 to 5.3 s of CPU: the profile was flat, at about 80 function calls per receipt.

The current figures are in `docs/client-speed.md`.

## Without block downloads

A member's certificate can no longer read blocks, so the Rust client is back at the second option: slots first, then receipts in slot order. It keeps the sample of one key in 250, which spares a new file the
request for each key.

Without downloads, a Python lookup of 200,000 ids rose from 4.3 to 7.8 s of CPU (one run each). It now skips the request for each slot when a sample shows that the ids are already grouped by slot, and
decodes with fewer calls. Together, for 50,000 ids, old and new alternating at a load average of 67: 2.1, 2.3 and 2.3 s of CPU before, and 1.2, 1.4 and 1.6 s after. The two changes were not timed separately, and the
unchanged block reader varied by as much between those runs, so the size of the gain is uncertain.

Proving the finalized slot by a checkpoint instead of a block made every command wait for the next slot: `transfer status` of one row took 0.22 to 0.25 s. The tip's header is also the anchor proof of the slot one
window earlier, which members may read and which exists at once: 0.04 to 0.05 s.

## Bundles in Python

Once transfers were signed in bundles, 70% of a Python lookup's profile was decoding: each result is a run of one transfer, for which the client built the bundle's tree anew. A response now keeps one tree for each bundle,
and a later run is hashed only up to its first known node. For 50,000 ids against validators of 0.2.0, old and new client alternating at a load average of 70: 6.6, 6.1 and 6.5 s of CPU before, and 2.3, 2.9 and 2.9 s after.
The new client also has the new receipt decoder, which was not timed separately.
