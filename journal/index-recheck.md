# Id history that release 0.2.0 may have damaged

## Problem

Release 0.2.0 split a lost table's gap at the time of its last flush, `F`, and fetched key lists that were complete only from the ledger's time, `L`. It then closed the gap without the entries
retained until `F..L`. Two such validators of four proved the expiry of a paid transfer. New repairs are right, but an upgraded index kept its hole, and the only remedy was to delete it by hand.

The hole can be one slot of one shard. It never holds a live entry, so execution is not affected. It lies between one window after the genesis and the time at which 0.2.0 stopped.

## Options

Times are calculated for 72 hours and 15,000 transfers a second, not measured.

| Option | Result |
|---|---|
| Detect an earlier repair in the manifest | Impossible. A loaded table looks like a flushed one, and merges keep only the hull of the slots |
| Compare entry counts with the blocks | Unsound. Refills repeat entries and merges drop extended ones, so a surplus can hide a hole |
| Look up one key for each slot and shard | Reads every block anyway, and adds 82 history reads a slot |
| Count the entries of each slot in the history tables | Reads 45 bytes a transfer instead of 200, but has the problem of the counts, and needs a repair path too |
| Rebuild the whole index at the first start | Execution would wait for two windows of key lists: 140 GB or more |
| Refuse attestations, but keep answering statuses | The search before a submission trusts statuses, so a re-dated row could still be paid twice |
| One gap over all dead entries | Closes only at slot 1, so the wait grows with the chain's age |
| Two history gaps: the last three windows, and the rest (chosen) | Uses the existing refill. The first closes after five windows of blocks |

## Details

- The range includes `F..L`, which is live at the manifest's tip, and a live gap stops execution. So the range is first only refused, and becomes gaps at a forced flush once it is dead.
- A refill step reads 256 blocks or 65,000 to 104,000 entries, and at first paused for 0.5 s. Five windows therefore took at least 2.8 hours on an idle chain, and 26 to 42 hours at the full load.
  We expected steps without pauses to compete with consensus for the processor, which [they hardly do](#without-pauses).
- A rolling restart of a few minutes would leave no validator that can answer the search of `transfer submit`. So the recent part fails readiness, for which the documented procedure waits.
  A warning would not stop a script. The cost is that an upgrade of all validators at once takes all of them out of their load balancers.
- A rollback must open the directory, and may damage it again. New file names would make 0.2.0 rebuild its live entries. A trailer is padding to it, and disappears when it saves.
- The old history tables stay, so that paid transfers are still found during the recheck. The history before the upgrade is therefore stored twice.
- The summary in the cold store can list damaged history too. Without a trailer, its tables are adopted but close no gap.

## Runs

Four validators with a window of 20 s, debug builds on a busy machine, one run each.

| Run | Result |
|---|---|
| Release 0.2.0 repairs a table on two validators, and reports a paid row as `expired`. Both are upgraded, and the other two stopped | `finalized`, in its slot |
| A rolling upgrade that waits for `/readyz`, with `transfer submit` in a loop | Each validator was ready after 19 to 20 s, of which 16 s are the margin of one slot window. All 102 commands succeeded. A rollback started without a repair |

The damage did not occur in the second run, although its steps were the same. The sample `index-hole-v2` is from the first.

## Without pauses

Since `4148f05`, the recent windows load without pauses unless merges are overdue. The I/O budget still applies. Four validators of 0.2.0 ran on the machines of [long-runs.md](long-runs.md), at 15,000 transfers a second
with a window of 60 s and a directory as the cold store. One was upgraded after 310 s and another after 365 s, one run each. Times exclude the margin of 16 s.

| Steps | Until ready | Blocks a second | Cores of the index's threads | Five windows of 72 hours (calculated) |
|---|---|---|---|---|
| With pauses | 43 s | 30 | 0.12 | 48 hours |
| Without | 10.4 s | 117 | 0.46 | 12 hours |

The p99 of each 5 s was 592 to 642 ms during the faster recheck, and 574 to 596 just before and after it. An idle chain was not measured.

The wait cannot be removed: nothing in the files of 0.2.0 shows a hole, and a validator that is ready must answer the search of `transfer submit`. Two of the five windows contribute few entries,
and their summaries and extensions would suffice. That would save up to 40% with a second path through the refill, and was not built.

## A second search for a short wait

Nothing was changed. All figures are calculated for 72 hours and 15,000 transfers a second.

| Option | Result |
|---|---|
| More threads, or key lists without Merkle trees | 117 blocks a second are already 88 MB/s. Five windows have 3.9 TB, which take 8.6 hours at 1 Gbit/s |
| Only the three windows that hold most entries | 7.4 hours at the measured rate, and 5.2 at 1 Gbit/s |
| Check a sample of the slots | Unsound, since a hole can be one slot |
| Compare the history with a peer's | Each index hashes its keys with its own secret, and the peer can have a hole too |
| Let the operator state that no table was ever lost | Immediate, but the only evidence is a log of nine days, and two wrong statements of four pay a row twice |
| Ready at once, and indeterminate meanwhile | Safe, but a quick rolling upgrade would stop every `transfer submit` for 12 hours |

Any sound check reads at least the keys of three windows, and only the blocks hold them. The refill reads one block at a time, so each 30 ms that a cold store needs for a block add 43 hours.

## Replaced

The recheck is deleted: see [KB17](bugs/kb17-long-recheck.md). A recheck of release 0.4.0 that has added its gaps continues as ordinary gaps of history.
