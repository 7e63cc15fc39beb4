# The client's CPU time and memory

All figures are from a contended AMD EPYC without AVX-512, so they are high by up to a factor of two.

## Submissions

`time_submissions devnet 45000 1 3` submits bodies at a steady rate and verifies each receipt. One task signed and indexed every transfer of a bank, which capped it near 200,000 a second (calculated).
The profile had the allocator at 17%, two hash tables with SipHash at 6%, and signing at about 12%.

| Change | Why |
|---|---|
| Both tables are dense chunks by transfer id | Ids ascend, and a request's entries are then adjacent |
| Bundles are signed from the encoded bodies, into one allocation | Each body was decoded into four strings, encoded again and copied with its path: eight allocations |
| The request's task signs, and a resend reuses its bundle | One bank can use several cores, and a resend has the same bytes |
| A response takes the shared verifier's locks once for each slot | They were taken four times a transfer, by every bank of the process |

Together: 6.95 and 6.89 us a transfer before, 5.16 and 4.89 after, alternately. They were not measured apart. What remains is flat: SHA-256 12%, the kernel 19%, copies 5%, glibc's allocator 11%.

A lone transfer of a small bank costs 210 to 225 us (1,500 banks in one process, 2,000 a second): a request and a probe, 41% of it in the kernel. The probe is what finds a frozen validator, so it stays.
A request costs a validator as much as 40 bundled transfers, so the early requests of a large bank are now 25 ms apart instead of 4.

## A backlog of millions

In `peak-overload` the generator reached 26 GB and 7.5 cores ([KB413](bugs/kb413-collapse-beyond-the-ceiling.md)). These changes were not measured apart:

| Change | Why |
|---|---|
| The send queue is ordered, and a poll scans only the oldest transfers | Both scanned the whole backlog |
| Submissions enter through one locked vector, with their bodies in an arena | A channel node and several allocations for each transfer |
| A bundle is encoded without its transfers' Merkle paths | They were built and then dropped |
| Each client has its own copy of a slot's proof, and the shared state is an `ArcSwap` | Reference counts and locks moved between cores |
| The generator keeps its transfers in slabs, and draws their bodies from `SmallRng` | Hash tables and ChaCha8 |

On four cores the generator had taken 8.4 to 8.8 us a transfer, mostly in cache misses. It now delivers 763,000 a second on about five.

## `transfer submit`

It needed 2.1 GiB for 2 million rows: the text, a second copy for CRLF, every row, every result, and hash tables of 4 million buckets for the ids and the receipts.
The bodies alone are 272 MB, beside a file of 263 MB, so no layout in memory meets 500 MB. Rows and results now go to unnamed temporary files beyond 8 MiB, or stay in memory if those cannot be written.
The text is still read whole, because the checks of its encoding and its decimal separator need that.

The first version needed 666 MB: the vector that read the file doubled, and jemalloc kept the freed pages for 10 s. The text is now in an anonymous mapping: **474 MB** for 2 million rows of 131 bytes with `--output` and `--receipts`, in one run of 53 s that the chain limits. A file without ids was not measured.
