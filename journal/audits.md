# Audits on all cores and in bounded memory

## The problem

`verify --replay` held every id in a hash map, about 200 bytes each, and ran at 0.15 million transfers a second: 260 GB and 2.4 hours for a reference day of 1.3 billion (extrapolated).
`reconcile` read only from validators, and an interruption lost its work. The target is 2 million a second without signatures.

## Where the ids go

| Option | Verdict |
|---|---|
| The validator's `DiskIndex` | 3 to 10 us and up to one random read for each id (`docs/transfer-index.md`). Not tried |
| Two passes: join the keys on disk, then execute with the hits | It decodes every block twice, and a pipe would need a copy. Not built |
| Derive each entry from the stored outcome, and check later | The check would be a second copy of the rule, imports included |
| **Look up only the keys of transfers that did not use their id, and check the absence of all others when runs merge** | One pass, sequential I/O, and execution's own code. Chosen |

The stored outcomes only select what is looked up. A false `duplicate` meets a real lookup. A false `applied` leaves a record that states an absence, which fails when it meets the earlier record, at the latest in the final merge.
So a second payment can be reported late, but never missed. Expired entries are not dropped, because a later record may still have to be checked against them.

## Execution is the serial part

Each state needs the previous one. Decoding, certificates and signatures run ahead in a pool, in order. A block that was checked before a new configuration arrived is checked again.
Seconds for `--replay --skip-signatures`, alternately, on inputs A and B of the next section:

| Step | A | B | Verdict |
|---|---|---|---|
| The pool, and the index on its own thread | 1.13-1.30 | 15.8-16.7 | Execution takes 0.56 us a transfer of B, and waits for each block's lookups |
| Lookups one block ahead, an index table of positions, and the validator's block workers from 128 kB | **1.97-2.17** | 13.6-14.0 | The workers were removed: wake-ups for blocks of 1.5 ms cost more than they save. The other two were not measured alone |
| Instead of the workers, `BlockHashes`: fingerprints, the index hash and statement steps in the pool | 0.87-0.96 | 9.6-10.5 | Kept. On C, 3.7-4.5 against the first row's 5.1-6.8 |
| Up to 127 lookups stay on the index's thread | | 7.9-8.8 | Kept, but not run alternately: the load beside it was lower too |

`BlockHashes` assumes the stored outcomes and an earlier state. Execution compares each assumption with its own inputs, so a wrong one only costs time.
A build without LTO took 24.8 s for B, and misled the first profile. Writers of one run spun on the inode's lock for 5% of all samples, so a mutex orders them.

## Results

16 cores of an AMD EPYC with AVX-512, beside compilers that kept the load average at 60 to 100. Inputs are from `cargo run --release -p delmora-storage --example write_chain -- DIRECTORY ARGUMENTS`,
with 100 validators, random ids and 3,750 transfers a block. Three runs each, in million transfers a second, with the largest resident memory.

| Input | Arguments | Transfers | `reconcile` | Replay without signatures |
|---|---|---|---|---|
| C, directory: caps, permanent ids | `--blocks 2700 --bundles` | 10.1 million | 7.7-9.3; 87 MB | 2.6-2.8; 359 MB |
| B, directory: also 10% refused, and 1% repeats of any age | `--blocks 4000 --bundles --repeats-per-block 37` | 15.1 million | 7.3-9.4; 94 MB | **1.7-1.9**; 339 MB |
| A, export with single signatures | `--blocks 600 --protocol-version 3 --export` | 2.25 million | 2.8-3.1; 199 MB | **1.8**-2.0; 471 MB |
| M, directory with 10,000 members | `--blocks 400 --members 10000 --bundles --export` | 1.5 million | **1.8**-2.2; 95 MB | **0.55-0.66**; 357 MB |
| M, export with bundles | | 1.5 million | **0.83-1.0**; 390 MB | **0.47-0.60**; 533 MB |

`verify --replay` with signatures, in seconds, alternately with release 0.4.0:

| Input | 0.4.0 | Now |
|---|---|---|
| An export of 300 transfers | 0.03-0.04; 18 MB | 0.04-0.05; 26 MB |
| A's export | 14.8-16.0; 483 MB | 1.45-1.79; 506 MB |

No input was larger than 15 million transfers, so a day (8 minutes at C's rate) is extrapolated. It merges 32 runs at a time, which only unit tests reached, and writes about 160 GB.

## What stands in the way

- On B, the executing thread has 0.41 us a transfer: a fifth is the decisions, an eighth the permanent log's hash chain, and the rest several passes over bytes that another core decoded. Flushes of the index stall it when every block has a lookup.
- With 10,000 members, the salted statement tree is hashed whole in every slot (1.9 ms, `journal/settlement.md`). The salts follow from the blocks alone, so that could move to the pool too.
- An export of bundles has 1.1 kB a transfer, and takes 9 us of CPU time: each transfer's Merkle path is parsed, hashed, and written again for the check of unproved fields.
- From validators, `reconcile` still verifies one stream on one core.

## What `reconcile` counts offline

No anchor proves the last window of a data directory, and its operator could rewrite those outcomes. They are left out with a notice, because totals with a warning would be used anyway.
An export does not hold the blocks before its first, so it cannot prove that it covers the time range with which it was made. Such a bound is an error, and no bound totals the whole export.

A checkpoint has the totals, and the chain hash that they follow from. The resumed run must continue that hash, so the next anchor also proves what the interrupted run counted.
It is automatic, since nobody passes an option before an interruption. `--compare` has none, because its rows are already printed.
