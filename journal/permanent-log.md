# The permanent log

## Problem

Protocol version 4 remembers some ids for ever. State sync fetched the key lists of two windows, so a validator with an empty disk or a lost table would lack older ids and pay them again.
The index cannot be copied: its keys are hashed under a local secret, and nothing commits to its tables.

## What to fetch

| Option | Result |
|---|---|
| Key lists back to the switch | One commitment for each slot: 126 million a year, however few ids there are (calculated) |
| A Merkle tree over the entries | Random writes during execution, and a second index with public hashes |
| A hash chain of records, requested by slot | Each record names the one before, so requests are sequential, or ranges of slots are mostly empty |
| The same, requested by record number (chosen) | Parallel, and the download of key lists works unchanged, with numbers in place of slots |

## How to store it

| Option | Result |
|---|---|
| One appended file | A download runs from the newest record down, and a repair replaces the middle |
| A write with each commit of the archive | Two more fsyncs every 500 ms beside the WAL |
| Immutable files of about 1 MiB, written before each flush of the index (chosen) | The names hold the hashes, so a listing finds gaps and forks without a manifest or a read |

A start derives the records since that flush from the blocks, which the index replays anyway. The same code rebuilds any gap from the local blocks, in case no peer has the records.
Only files that hashes link to the state are read. That hides the files below a gap, but the validator with the highest gap can always be served, so all gaps close.

A damaged log does not stop execution while the index is complete: that would cost a vote and protect nothing.

## The index

A gap that includes permanent entries is split, and its permanent part is filled only from the log. Nothing is split while the log is empty, so the files of a chain before the switch stay those of release 0.4.0.

Entries were ordered by slot. An import can name a lower slot than a dead entry that is still in a table, and the answer would then depend on whether a merge had run. So a permanent entry now wins.

## Wrong guesses

- The rebuild first skipped blocks by `index_retain_until_ms`, which in version 4 omits permanent entries. It reads every block instead.
- Restored records first waited for the refill's next step, up to 750 ms later. They are loaded at once.
- Runs of equal slots would take 36 bytes an entry instead of 52. That was not built.

## Measurements

`cargo bench -p delmora-storage --bench storage --profile test -- state-sync ARGUMENTS` restores the permanent log and the index of an empty ledger, on three cores of that machine. It includes the memory of the download, but no network: at 1 Gbit/s, a full quota takes 13 s on the wire. One run each:

| Arguments | Received | Until it executes | Peak memory until then | Disk |
|---|---|---|---|---|
| None: 32 million entries, 3,750 a slot | 1,664 MB | 29 s | 285 MiB | 3.2 GB |
| `--entries 1000000` | 52 MB | 1.6 s | 134 MiB | 99 MB |
| `--entries 1000000 --entries-per-slot 1` | 120 MB | 6.7 s | 111 MiB | 167 MB |

One entry a record costs 120 bytes and 4 times the time of a dense log.
