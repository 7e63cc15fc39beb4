# KB950: 100 validators on one disk do not recover from 10 s of slow fsyncs

A model found it while it looked for a regression. Release 0.5.0 has it too. Fixed. [The first figures](../overload-on-one-machine.md) have the command.

**The first guess was wrong:** that validators saturate the disk by logging batches again. There were two causes.

1. **No wait included the fsyncs.** Each vote went to all peers after the escalation delay, which had started before its own fsync. Views failed, and deadlines adapt only after `f + 1` leaders have. So a dozen slots reached coin views.
   Deadlines and the escalation delay now include the validator's own recent or pending fsync (D6), and such views make no suspects.
2. **Execution waited for index reads.** Samples of `/proc` showed 70 to 90 `ledger` threads in disk waits and 60,000 to 78,000 reads a second, the disk's limit, while writes fell below 100 MB/s. A full block took up to 20 s.
   Banks resend in a stall, and a repeat costs each validator a read once its memtable is flushed. Only large blocks kept flushed memtables. Now 20 MB of unused filter memory do too.

Three alternating runs of each build against commit f4c36efc, on 32 idle cores:

| Build | Unfinished transfers, thousands | The same for f4c36efc | Coin slots |
|---|---|---|---|
| The first fix | 20, 0, 166 | 168, 176, 177 | 0, against 12 or 13 |
| The same, in a second series | 0, 0, 188 | 57, 167, 104 | 0 or 1, against 11 to 15 |
| Both | 0, 0, 0 | 180, 198, 186 | 0, against 12 |

With both, the backlog cleared 10.4, 16.2 and 16.6 s after the fault, and the longest stall was 4.1 to 5.5 s against 16 to 23.

- **Not chosen.** A fixed 20 MB for flushed entries: the default budgets would exceed 1 GiB.
- **Tests.** `a_stall_of_all_disks_causes_no_coin_view_and_few_escalations`, on the new `simulate bench disk-stall`, and `with_unused_filter_memory_the_repeats_of_recently_flushed_slots_need_no_read`. The simulator has no shared disk.
- **Cost.** A validator with a slow disk waits longer for a faulty leader. The index uses 20 MB more of its budget.
- **What remains.** Once the filters use all but 80 MB of their memory, repeats cost reads again. A disk with the documented 80,000 reads a second for one validator carries that (calculated).
