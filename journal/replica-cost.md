# A replica's cost for a transfer and for a slot

## Problem

Every validator decodes, verifies, executes and stores every transfer. Release 0.4.0 needs 2.8 us for a bundled one on a CPU with AVX-512, and the target is 1.2.
Blocks ended at 16 MB, two jobs verified all signatures, and one thread executed a block. **The CPU targets are still missed**, for a transfer and for a slot.

All figures are from an AMD EPYC **without AVX-512**, with thin LTO, while other work kept all 32 cores busy. That inflates them by up to a third, and unevenly.
A build without LTO inlines almost nothing across modules, and is useless for such profiles.

## The roofline, checked

Four validators with all banks on one, 40,000 bundled transfers a second with dated ids, less the same at 400 a second. In us for each transfer on the other three, alternated:

| | Total | `network` | `consensus` | `ledger` | `jobs` | Storage threads |
|---|---|---|---|---|---|---|
| Before | 4.0, 3.9, 3.7 | 1.4 | 0.75 | 0.7 | 0.4 | 0.55 |
| After, with the mempool's index of copies | 2.6, 2.7, 2.4 | 1.0 | 0.2 | 0.55 | 0.35 | 0.45 |

So this machine is 1.4 times slower than the roofline's. The profile agreed with it, apart from these points:

- A bundled transfer takes 14 SHA-256 blocks, not 10: its body 3, the bundle's tree 2, the batch's leaf and tree 4, the undated body 3, the statements 1 and the index hash 1.
- The quarter of the slots that four validators decide in a backup view are timed out because their leader counts as failed. Probably it started late, and keeps its turns among the first 64 slots.
- With single signatures at 15,000 a second, a transfer now takes 12.1 us, of which 9.1 are Ed25519 and 3.0 the rest (one run). Before, the rest was about 5, in an overloaded run.

## Changes

`cargo bench -p delmora-storage --bench storage -- replica --slots 8`: blocks of 75,000 in bundles of 128, from 700 members. CPU in ns for each transfer, in three alternating rounds. A † marks a disturbed run.

| Build | Decoding | Prefetch | Execution | Archive | All eight stages |
|---|---|---|---|---|---|
| Before | 670, 680, 685 | 104, 105, 101 | 740, 706, 697 | 263, 245, 251 | 2,305, 2,238, 2,247 |
| A | 473, 443, 608† | 97, 100, 131† | 686, 663, 777† | 243, 238, 300† | 1,998, 1,971, 2,440† |
| A to C | 395, 402, 361 | 40, 41, 39 | 460, 481, 450 | 236, 233, 222 | 1,599, 1,616, 1,541 |
| A to D | 365, 363, 531† | 46, 41, 95† | 454, 429, 521† | 144, 140, 158† | 1,514, 1,435, 1,951† |

Verification (190), staging (100), the append (100) and the index's flush (100) did not change.

- **A. Four interleaved SHA-256 streams** (`tape-sha256`), on x86 with the SHA extensions and without AVX-512. Alone, a tree node takes 55 instead of 92 ns. Bodies of mixed sizes gained nothing until they were sorted by block count. See below.
- **B. Decoding and the prefetch,** which explains those two columns. A whole bundle computes only its root. Messages are written where they are hashed, and a run is recognized by its address instead of its 97-byte header. The prefetch skips an id that is later than every table.
- **C. Execution,** which explains that column. Nested loops over batches, a counting sort for the statements, and no buffer with the whole block's updates. [The counting sort was once dropped](cpu-profile.md#not-kept); it now yields the hashes themselves.
- **D. The statement index** reads each body once, in block order. In the order of members nearly every read missed the cache.

### The risk of `tape-sha256`

Its own gain in a whole replica, at 80,000 a second with everything else equal: 274, 272 and 279 ms a second without it, and 252, 228 and 244 with it. That is 12%, or 0.4 us a transfer.

It is a young crate (0.2.2) with unsafe code and no dependencies, and every block hash passes through it. So it is pinned, and one function calls it, only where its SHA-NI kernel is the one selected.
What was read: its build script, which acts only for two benchmark features; the selection of the kernel; the padding; and the SHA-NI kernel with its driver. Its raw pointers read only blocks that lie inside bodies of equal length.
The AVX2, AVX-512 and Arm kernels were not read, and the product never reaches them. A test compares it with `sha2` for every length to 300 bytes, in groups of 1 to 32 with equal and mixed lengths, and a property test covers the wrapper.
To remove the crate, delete `hash_interleaved`.

## Cores

Execution has three steps. The ledger thread searches the index while workers hash the undated bodies. It decides the outcomes alone. Then it lists and hashes the index updates while workers compute the statements.
A block of 75,000 took 54, 52 and 52 ms before, 33, 32 and 36 on one thread now, and 24, 25 and 20 with four workers, plus 6 ms for its append. The workers add about 60 ns of CPU to a transfer.

The first threshold, 1 MiB, was a wrong guess. With blocks of 1.4 MB the workers made 690 switches a second, since they yield in a loop before they sleep, and execution took 28 ms a second against 24 in a later build without them. It is now 3 MiB, above any default block.

Verification runs one job less than there are cores, and at least two. A job beside a running one starts when 4,096 transfers wait. Workers start on demand, so 100 validators on one machine keep their two or three.

## Blocks of 64 MB

Only under protocol version 4, because release 0.4.0 refuses a higher value when it executes a change. 2,048 batches suffice, since large blocks have batches of 64 KiB.
Three limits did not follow the block size. At 16 MiB of unsynced blocks every append waited for a commit, beyond 16 MiB of staged batches they were written twice, and the index's flush waited for two pauses of 500 ms.
`size_limits.rs` built its worst frame from a genesis of version 3, whose repeats extend their entries. That genesis cannot state 64 MB, so the test now executes a block of that size under a smaller limit, with the same assertion.

The memory budgets add up to 4.3 GiB at 32 MB and 8.2 GiB at 64 MB, so the aim of 4 GiB is missed on paper. They count shared batches several times, and assume a flood on every path at once.
With a limit of 64 MB, four validators had at most 0.76 GB after 10 s at 300,000 a second, and 1.6 GB under twice that load.

## The ceiling

Four validators on all cores of the busy machine, with 200 banks, blocks of up to 64 MB, and steps of 4 and 6 s. Longer ones did not fit the disk.

| Offered a second | Goodput | p99, ms |
|---|---|---|
| 300,000, on an earlier build | 306,000 | 2,129, with failovers at its start |
| 400,000 | 372,000, 316,000, 357,000 | 656, 2,038, 1,408 |
| 500,000 | 363,000 | Unfinished |
| 600,000 | 357,000, 248,000 | Unfinished |

A step's goodput omits what is in flight at its end, so only the first run at 400,000 kept up. **The next limit is the consensus thread.** At 600,000 it was runnable 81% of the time and got 0.4 cores, while `ledger` was runnable 34% and the disk, which writes 1 GB/s, kept no thread waiting over 10%.
Half of that thread is the index of copies. One fetched batch, synced block or duplicate makes it index all of a member's transfers in about 14 blocks, just when the validator is late, and stalls of 2 s follow.
A bound on that work in one turn is the next step. It was not tried, so this cause rests on the profile alone, and dedicated cores would give the thread twice the time. After it come `network` with its batch lane, and `ledger`, at about 1.0 and 0.55 us a transfer.

## Not done

| Option | Why not |
|---|---|
| Hash a body once | The index stores the undated hash, so that a resend with another expiry is a duplicate. Clients check it in attestations, and imports carry it. Storing the exact hash and the expiry instead changes all three, for 80 ns. A body without an expiry is hashed once |
| Bundle roots as leaves of the batch | Saves 110 ns, but changes every receipt, and a batch's digest would depend on the protocol version |
| Keep the undated hashes with the batch | Moves 80 ns to the jobs, for 16 bytes a transfer in every pool |
| Decode without copying the message | A batch would pin the whole receive buffer |

What remains of 2.5 us, roughly: SHA-256 0.45, signatures of bundles and envelopes 0.3, the kernel and TLS 0.5, the index 0.35, copies 0.15, and about ten passes over the block, each of which misses the cache.

## The slot

`healthy` with bundles on 100 processes, with slots of 1 s at a quarter of the rate, so that the machine keeps up: 64 ms for each validator and slot, in one run. In percent:

| Thread | Total | Ed25519 | Kernel and scheduling | Allocation and copies |
|---|---|---|---|---|
| `network` and its lanes | 53 | 17 | 18 | 5 |
| `consensus` | 15 | 0 | 5 | 3 |
| `jobs` | 13 | 10 | 1 | 1 |
| `ledger`, `wal` and `archive-sync` | 12 | 0 | 5 | 1 |
| API | 6 | 0 | 3 | 1 |

A slot has 168 signatures in certificates, 110 on envelopes and 24 on votes, and wakes `network` 172 times and `consensus` 139 times. The target of 9 cores leaves 22 ms, and the signatures alone take 18 on this CPU.

| Remedy | Result |
|---|---|
| Voters gather late batches for 10 or 30 ms instead of 2 | In the simulator, 2.8 and 2.3 jobs a slot instead of 3.1, at most 2% less CPU, and a p99 of 589 and 593 ms instead of 587. Not kept |
| A voter waits as long as a batch is late, up to 60 ms | On a late machine a slot has up to 14 jobs instead of 3, which doubles their CPU. The guess was that late batches cause them. With real processes the count did not fall (4,190 and 13,716 against 2,910 and 6,336, with much noise), so they probably come from batches that follow their proposal. Not kept |
| Each validator pinned to one of eight groups of four cores, or to one core | 75 and 65 ms instead of 58, and a p99 of 3.4 and 6.0 s instead of 1.6, in one run each. The busy machine makes that inconclusive. Not kept |
| Cached decompressed keys | [Built and removed](signature-verification.md#what-remains). Decompression is 6% of the CPU, and half of it is for the signatures' own points. No library has a ZIP-215 batch that takes such keys |
| The core runs on the network thread when it is idle | At first not built, since a long turn or a full WAL would stall the links. [wake-ups.md](wake-ups.md) has the later design |
| Envelopes are verified only when an origin is blamed | Not built. About 6% by calculation. A relay could use up another origin's credit |

With nearly empty blocks and real slots, a validator takes 64 ms a second in the starting commit and 75 with the failure detector's heartbeats, which add 200 switches a second. Signatures are 25 ms of both.
So 100 validators need 7.5 cores before their first transfer. **Without AVX-512, the target needs fewer signatures in certificates,** such as aggregate ones, and not a faster loop.
