# Member statements

A creditor learned of incoming money only from whole blocks: 264 GB a day, with every other bank's payments. The chain commits to each member's head,
so the remaining questions were how to store and how to prove a statement.

## Storage

| Option | Written per transfer | Read | |
|---|---|---|---|
| Filter the blocks | 0 | The whole chain: 7.6 s for 5.9 million transfers, one run | Rejected |
| A copy of the bodies for each member | 272 bytes (calculated), on top of the archive's 200 | One range | Not built: the disk is the limit with many validators on one machine |
| Fixed-size offsets with a checksum each | 24 bytes (calculated) | One read for each body | Not built |
| Delta-coded offsets, one checksum for each member and slot | 7.6 bytes, measured with heads, at 200 members | The same | Chosen |

Offsets are derived at the archive's commit, while the block is in memory, so no block is read back. For the same 5.9 million transfers, one request each:

| Member | Transfers | Response | Read from disk | Validator's CPU time | Wall time |
|---|---|---|---|---|---|
| Smallest | 32,140 | 4.4 MB | 133 MB | 0.18 s | 0.42 s |
| Largest | 1,539,209 | 209 MB | 640 MB | 1.34 s | 2.4 s |

A small bank costs one 4 KiB block for each transfer, and in the cold store up to one request. The validator limits all clients: a stream reads, checks and sends
one page at a time. Reading the next page ahead should overlap those steps; it was not tried.

A file covers 64 slots instead of a segment's 256, because proofs exist only where heads are stored and a client buffers everything between two. Pages of 128 heads are
subtrees of `statements_root`, so a proof reads 10 kB also at 10,000 members. The file holds the rest of the chain state too: a rebuild has to know when members
joined, and replaying blocks on a state already does that and checks the chain hash. Since a file can be rebuilt, it needs no fsync.

## Proofs

At 100 validators a slot proof has about 6.8 kB. A bank with 0.1% of the transfers, with a proof in every slot, then downloads about 7.7 kB of each 755 kB slot, or 1.0% (calculated).
An idle follower gets a proof about every second, which bounds how long withholding goes unnoticed.

A proof of the head after `to` says nothing about the time at `to`, so the end frame proves that slot separately. It also reveals a truncated file.
