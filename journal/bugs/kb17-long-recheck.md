# KB17: the recheck after release 0.2.0 keeps a validator unready for 12 hours or more

Recorded by a model with the recheck itself; the time is calculated for a window of 72 hours at 15,000 transfers a second.

The files of 0.2.0 do not show a hole, and only the blocks hold the keys of the last three windows. So every sound check reads them, and `journal/index-recheck.md` compares the options.
No further one was found. The recheck of KB34 avoids the wait for most indexes, because its hole leaves a mark in the manifest; that of 0.2.0 leaves none.

The `should_panic` test `intact_index_is_ready_after_an_upgrade_without_reading_three_windows` shows the cause without a clock: an intact index stays unready with two windows of blocks, and becomes ready with all.

## Two longer waits, fixed

| Wait | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| After a recent state sync, readiness needed every block down to slot 1, or three windows of time | A gap kept its whole range of `retain_until_ms` until its last slot was loaded | Each write of a load limits the remaining gap to what its older slots can hold. That also makes recent deadlines definite sooner after any state sync | `the_gap_of_an_earlier_state_sync_delays_readiness_only_by_the_recent_windows` |
| With few transfers, each restart began the recheck again | A load was written only at 65,000 to 104,000 entries, or when complete | It is also written after the slots of 256 flushes | `the_recheck_of_a_chain_with_few_transfers_keeps_its_progress_over_a_restart` |

The cost is one more save of the manifest for every 256 flush intervals of such slots.

Not built: being ready while a quorum of peers is not rechecking. Up to `f` validators would then recheck at once, and a bank that lists only those could submit no file for 12 hours.

## Fixed by deleting the recheck

Clients no longer search three windows of history before a submission, so readiness need not wait for them. An unchecked index is discarded, and restored like a missing one: the validator is ready once it has the live entries,
and history follows in the background. Those come from peers' key lists, at 36 bytes a transfer instead of 200. The price is that it executes nothing meanwhile: up to 140 GB, or 19 minutes at 1 Gbit/s (calculated).
Test: `index_of_version_2_answers_nothing_until_its_live_entries_are_rebuilt`, in which no block is readable. It replaces the expected failure.
