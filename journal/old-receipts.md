# Receipts from old blocks

## Problem

The promise check ran seven validators under 6,000 transfers a second through a halt of 60 s and two kills of all of them, while the banks resent and polled. The chain applied
the backlog within 20 s of its first block, from the validators' WALs. But the banks' requests had ended with their connections, so every receipt had to come from a block that had left the 8 MB cache.
Each request read and hashed each of its 2 MB blocks, reached the 10 s timeout, and was sent again. A profile showed block decoding, and a validator answered about 2,000
transfers a second with receipts and 9,000 with `overloaded`.

## Options

| Option | Result |
|---|---|
| A larger cache | Not built. A halt of a minute at the reference load leaves 180 MB of blocks, and a longer one more |
| Decoding only the batch that holds the transfer | Not built. It saves at most the hashing, under half of the profile, and still reads a block for each request |
| One search for all requests that wait for a slot | Built. About 15,000 receipts a second, with few `overloaded` results |

A shared search gets cheaper for each request as the queue grows, which is the property that the overload lacked. Requests still race for the block, so none waits in another client's queue.

## Limits

These are single runs on a 32-core machine with a load average of 60 to 90. With the change, a run with a halt of 48 s finished all 558,000 transfers, 45 s after the last restart.
The run with 60 s still had 199,000 of 679,000 without a receipt 60 s after the load ended, against 265,000 before. In that scenario each transfer is submitted four times, and all banks share one
certificate and thus one client's memory and threads.

## The locator

With blocks of 32 MB, a shared search still read a whole block for each request ([KB413](bugs/kb413-collapse-beyond-the-ceiling.md)). The option that was rejected above now saves the read too.

| Option | Verdict |
|---|---|
| A position in each entry of the transfer index | Not built. It changes the index's format, and enlarges billions of entries |
| A larger cache | Not built. A backlog of 10 s at the peak is 650 MB |
| A locator in the archive's record, between the body and the summary (chosen) | It has the block's outline and a 16-bit tag for each transfer. A lookup reads it and the batches whose tags match. Release 0.4.0 skips it |

`locators.rs` asserts that a lookup reads less than a twentieth of its block. A block without a locator is still read whole.
The API's reads of blocks now have background I/O priority, and decode on their own thread, where they had occupied 0.5 to 0.66 cores of the ledger's workers.
