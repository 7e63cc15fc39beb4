# KB17: the recheck after release 0.2.0 keeps a validator unready for 12 hours or more

Open. Recorded by a model with the recheck itself; the time is calculated for a window of 72 hours at 15,000 transfers a second.

The files of 0.2.0 do not show a hole, and only the blocks hold the keys of the last three windows. So every sound check reads them, and `journal/index-recheck.md` compares the options.
No further one was found. The recheck of KB34 avoids the wait for most indexes, because its hole leaves a mark in the manifest; that of 0.2.0 leaves none.

The `should_panic` test `intact_index_is_ready_after_an_upgrade_without_reading_three_windows` shows the cause without a clock: an intact index stays unready with two windows of blocks, and becomes ready with all.
