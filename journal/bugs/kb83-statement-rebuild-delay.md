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

## Cost

Up to two reads of a file for each doubling of the missing range, at most once a second.
