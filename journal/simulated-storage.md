# The production storage in the simulator

## Problem

The simulator ran only the WAL's files. It had its own group commit and its own withholding of unlogged blocks, and its archive was two slot numbers.
Removing the fsync of staged batches failed no test.

## Design

All stores use one file system interface. Background work is steps, and `delmora-persistence` holds the logic between the core and the stores, without threads.

| Option for showing that each fsync is tested | Result |
|---|---|
| Delete each call and rebuild | Not built: one build and test run for each call. |
| A list of named sites | Not built: a new call can be left out of it. |
| `#[track_caller]` locations that the simulated disk can disable, compared with a scan of the source (chosen) | One test of about 4 s. |

Random crashes and the existing WAL cases left two fsyncs untested: the one after truncating a torn WAL tail, and the one before adopting a local file. Each needs two crashes in a row
at particular points, and got a directed case.

## Cost

| | Before | First attempt | Now |
|---|---|---|---|
| The simulator's tests, wall time at load averages of 20 to 60 | 8 s | 95 s | 16 s |
| CPU for one seed of 4 to 13 validators | 25 ms | | 48 ms |

"Before" also predates protocol version 2, so the difference overstates the cost of storage. At 100 validators, storage functions have 4% of the samples of one profile.

The first attempt had two causes, which were fixed together. The simulated disk searched all inodes for unused ones in each directory fsync and upload, and long directed tests used
the index's smallest tables, of which they made thousands. Random seeds are short and keep the small sizes.

Runs at the reference load keep a model of the ledger behind the same `Finalizer`, because 100 copies of the blocks would take 300 MB a simulated second.
