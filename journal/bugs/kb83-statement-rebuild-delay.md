# KB83: statements got 503 after a lost disk, for a time that grew with the chain's age

Found by a model tester on release 0.3.1: 82 s on a chain of 22,000 slots, after all blocks were back.

## Cause

A file of the statement index is rebuilt from the previous one. A read looked back only 16 periods for that, and otherwise left the rebuild to a scan of four periods a second from slot 1.

## Fix

A read or a scan that finds no start searches backwards in doubling steps, bisects, and moves the scan to the first missing period. From there the scan rebuilds without pauses.

## Test

`read_far_into_missing_files_starts_their_rebuild_without_a_scan_of_the_chain` in `crates/storage/tests/storage/statements.rs`.

## Case

The script allows 30 s. It took 10 s in one run and 31 s in another, at load averages of 66 to 120 on 32 cores. In the slower one the rebuild began after 3 s, and the rest was the replay of 68 periods.
A third run did not get past its set-up, because the validator was not ready within 120 s at a load average of 120; the cause was not established.

## A suspected regression

A model tester measured 36 to 66 s in six runs on 16edfc4, and in three simultaneous pairs 0.41 to 0.47 s for each file, against 0.27 to 0.42 s on 6968744. No regression was found, and no code was changed. The script's 30 s are still exceeded under load, on both commits.

Two more pairs, with a barrier before the loss of the disk, had the opposite order. All are release builds on 32 cores; the pairs of the tester shared 10 of them.

| Pair | Final load average | 16edfc4 | 6968744 | Files of each while both were rebuilding |
|---|---|---|---|---|
| Tester's 1 | 35 to 37 | 65.9 s, 140 files | 44.2 s, 162 files | 105, 161 |
| Tester's 2 | 11 to 12 | 55.8 s, 135 | 37.2 s, 103 | 89, 89 |
| Tester's 3 | 16 to 18 | 37.2 s, 80 | 27.6 s, 65 | 54, 59 |
| 4 | 129 | 34.9 s, 88 | 111.1 s, 112 | 86, 32 |
| 5 | 105 | 35.0 s, 101 | 74.6 s, 107 | 89, 33 |

The system call of the thread `statement-repair` was sampled from `/proc` over 100 times a second, from the first rebuilt file on, in pairs 4 and 5 and in one more run of 16edfc4 (46.1 s, 122 files, load average 45).

| State | Share of the samples in five runs |
|---|---|
| Waits for a lock, by the code the I/O budget's, which the index refill, the scrubs and the eviction also use | 46 to 59% |
| Runs or is runnable; 75 to 89% of that is in the run queue | 15 to 30% |
| Yields to foreground writes | 6 to 12% |
| Pauses after an operation | 6 to 11% |
| Reads | 2 to 4% |
| Another timed wait, such as the pause between steps | 0 to 2%, and 12% in one run |

The thread made 104 to 208 local reads a second on 16edfc4, and 144 to 206 on 6968744. The work differs between runs, and the script does not control it:

- The number of files, 65 to 162, depends on how far the eviction had come before the loss.
- A local block takes two reads under the budget, its table and its record. A block in the cold store takes none. With 2 segments evicted after the loss a file took 142 local reads, and with 23 or 33 it took 42 or 37.
  In pairs 1, 4 and 5 the faster validator had evicted 23 to 33 segments and the slower one 2. Both commits were on both sides.

The rebuild never started again. Up to three files in a run were rebuilt twice, since a read during a file's rebuild marks it as damaged once more.

Those evictions happened with `local_budget_bytes` of 10^12, so segments within the budget left the disk. A possible cause, read from the code and not tested: `find_stored_suffix` misses a slot locally, the restoration writes it, and the read through `Tier::Cold` then finds the local copy and raises `last_cold_slot`. Nothing is lost by that, since an eviction uploads the segment and reads it back first.

## Cost

Up to two reads of a file for each doubling of the missing range, at most once a second.
