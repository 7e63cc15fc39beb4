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

A small bank costs one 4 KiB block for each transfer, and in the cold store up to one request.

A stream first read and sent one page at a time. It now reads the next page while it sends one. Seconds for 1,047,236 transfers of the largest bank (142 MB),
in alternating runs at a load average of 20 to 25:

| | `curl` | CSV | JSON Lines | Rust | Python |
|---|---|---|---|---|---|
| One page at a time | 1.41, 1.44, 1.34 | 1.81, 1.95, 1.88 | 1.49, 1.97, 2.00 | 1.28, 1.61, 1.63 | 3.00, 4.00, 3.97 |
| One page ahead | 1.02, 1.27, 1.25 | 1.59, 1.85, 1.70 | 1.38, 1.52, 1.49 | 0.97, 1.14, 1.24 | 2.77, 2.88, 4.09 |

The Rust client now waits for the serial reads. Two reads at once were not tried: they would take both archive threads, which receipts of old transfers need too.
CSV (1.1 to 1.4 s of user time) and Python (2.4 to 3.7 s) are bound by their own CPU.

A file covers 64 slots instead of a segment's 256, because proofs exist only where heads are stored and a client buffers everything between two. Pages of 128 heads are
subtrees of `statements_root`, so a proof reads 10 kB also at 10,000 members. The file holds the rest of the chain state too: a rebuild has to know when members
joined, and replaying blocks on a state already does that and checks the chain hash. Since a file can be rebuilt, it needs no fsync.

## Proofs

A bank with 0.1% of 15,000 transfers a second followed 60 slots on 4 validators. It received 237 transfers and 62 slot proofs in 94,198 bytes, against 45,218,126 bytes of blocks: 0.21%.
At 100 validators a slot proof has 96 more signatures and longer bitmaps (6,168 bytes), and a block has 64 more (4,108 bytes). That makes 476,614 of 45,464,606 bytes, or 1.05%.
An idle follower gets a proof about every second, which bounds how long withholding goes unnoticed.

A proof of the head after `to` says nothing about the time at `to`, so the end frame proves that slot separately. It also reveals a truncated file.

The hash chain alone does not bound a range from below: a validator can start at an older true head and send true transfers from before `from`. The Python client
accepted those at first, so a resuming bank would have credited them twice. Both clients now check every slot against the range.

## Many followers

A slot wakes all followers before its receipts, on the same thread. Now only 16 followers write in each pass over the run queue, behind the requests that are runnable.
Below, 1,000 equal banks sent 2,000 transfers a second to one of 4 validators, and each followed its statement. Runs of 10 s alternated at a load average of 30 to 38.

| | Debtor's p99 (ms) | Creditor's p99 (ms) | Failovers | I/O thread (cores) |
|---|---|---|---|---|
| No followers, one run | 335 | | 0 | 0.19 |
| Followers first | 373, 324, 314 | 369, 324, 314 | 18, 0, 0 | 0.28, 0.28, 0.27 |
| Receipts first | 341, 326, 309 | 381, 351, 332 | 0, 0, 0 | 0.29, 0.31, 0.31 |

The debtor's gain is within the noise here, and the creditor pays 23 to 40 ms. It was chosen because it bounds the writes ahead of a receipt, and those are seven times larger at 100 validators.
That bound did not hold for wake-ups from other threads; [many-banks.md](many-banks.md) has its replacement.
Probes are about as many as submissions. They stay: without followers both together take a fifth of the thread, and a probe is what detects a dead validator within a slot.

On 100 machines, one load generator with 2,500 followers collapsed. The client replaced a cached slot proof only in proof frames, so a start frame from another validator had its
101 signatures checked again under that slot's lock, also after every failover. All frames now share the cache. That cause was found by reading, not by a profile.
