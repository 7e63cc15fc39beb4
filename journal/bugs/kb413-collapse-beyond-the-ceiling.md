# KB413: goodput falls beyond about 400,000 transfers a second

Partly fixed. [The measurements](../peak-measurements.md) have the first runs. The collapse was a loop: a delay causes resends, and each resend cost more than a new transfer.

## Causes

Each one became visible only after the one before it was fixed.

| Cause | Evidence | Fix |
|---|---|---|
| The receipt of a resent or polled transfer read and decoded its whole block, on the ledger's worker threads | `api-blocking` read 300 to 430 MB a second on each validator; slots waited up to 40 s for execution | [A locator](../old-receipts.md#the-locator), background I/O priority, and no use of the workers |
| A failover indexed all of a large bank's pending transfers | 1,804 of 2,721 samples of the consensus thread | [Ranges of ids](../mempool.md#large-blocks) |
| An origin's credit was below the largest bank's share | Its backlog grew while blocks were not full | Three slots of the chain's throughput |
| The generator and the client library | 26 GB and 7.5 cores during the surge | [Fewer allocations and scans](../client-cpu.md#a-backlog-of-millions) |
| A connection could send more than its admission takes in 2 s | About 99% of 5 to 6 million refusals were for lateness | [A window for each connection](../api-flow-control.md#the-admission-window) |
| Each resent transfer cost a read of the index | 4.5 million transfers unfinished | A large resend of dated ids is answered from the batches, after one lookup for each slot |
| Execution read the index for each repeat | `ledger` read 70 to 90 MB a second; a block took 621 ms | Flushed memtables stay in memory, and an origin whose ledger is behind seals one batch at a time |
| A 32 MB block always has spare bytes, so it took every repetitive batch | A quarter of the executed transfers were repeats, on 100 machines | [At most 4,096 such repeats in a block](../mempool.md#large-blocks) |

## Runs

`peak-overload`, shortened to 26 s with a surge of 3.9 s: four validators with four cores each, and the generator, on one machine with 32 cores and one disk, beside other work.
**Each row is one run, and its audit was skipped.** Each row includes the fixes above it.

| Build | Goodput in the surge | Other banks' p99, ms | Unfinished at the end |
|---|---|---|---|
| Before | Collapsed | | Its audit never ended |
| Locator | The generator collapsed | | |
| Ranges of ids, credit, client (two runs) | 503,000; 463,000 | 833; 821 | 1.4; 3.5 million |
| Admission window | 470,000 | 958 | 4.5 million |
| Resends from batches | 503,000 | 1,047 | 455,000 |
| The same source, with link-time optimization | Collapsed to 136,000 | | |
| Memtables in memory | 459,000 | 1,069 | 329,000 |

In the last row a block's execution took 9.6 ms, and a validator 1.7 cores.

With all fixes, the client's damping of resends and a surge of 4 s, also without audits. The targets are 300,000 a second, 1 s and 5 s:

| Run | Goodput in the surge | Other banks' p99, ms | Backlog cleared after, s | Normal latency after that, s | Failovers |
|---|---|---|---|---|---|
| Before the last changes to leaders, with many backup and coin views; 36 s | 560,000 | 957 | 31.5 | Not before the end | 322 |
| After them; 36 s | 619,000 | 943 | 8.6 | 0 | 10 |
| The same; 28 s | 558,000 | **1,485** | **Not in 24 s** | | 193 |
| The same; 28 s | 678,000 | 945 | 5.7 | 1 | 16 |

Other work on the machine differed between the runs, and was not recorded.

`ceiling` for 20 s, one run each:

| Offered, thousands a second | 400 | 600 | 800 | 1,000 |
|---|---|---|---|---|
| Goodput with seven cores a validator, and four for the generator | 369 | 434 | 389 | 356 |
| Goodput with five cores a validator, and a cheaper generator | 370 | 575 | 728 | 763 |
| Its p99, ms | 743 | 1,015 | 1,763 | 4,107 |
| Goodput with all fixes | 381 | 563 | 670 | 785 |
| Its p99, ms | 791 | 1,479 | 2,861 | 3,631 |

In the first row the generator took 8.8 us a transfer, and was the limit. In the second, a validator took 3.1 us a transfer and at most two cores, and the origin 0.9 us more; with all fixes, 2.9 and 2.2 us.

## A queue of paid transfers

On 100 machines the backlog took 24.5 s, although its bytes were in blocks after 13 s. For the last 10 s the p50 was normal and the p99 stayed at 2.6 s: the resend interval and one ordinary latency.

Four validators with two cores each reproduce it, at 160,000 transfers a second and 800,000 for 4 s: 27.4 s, and other banks' p99 913 ms (one run, without an audit). With 100,000 and 500,000 it took 3.5 s.
The scenario's bank has four clients, and gives each every late transfer. A trace of the largest bank's requests, in thousands of transfers a second:

| Seconds of the trace | Validator 0: new; already paid | Validator 1 | Validator 2 |
|---|---|---|---|
| 12 to 15 | 56; 3 | 11; 23 | 42; 55 |
| 18 to 21 | 0; 83 | 0; 111 | 124; 0 |
| 24 to 27 | 0; 174 | 0; 61 | 49; 11 |
| 30 to 33 | 0; 128 | 0; 128 | 49; 0 |

**The cause.** A client sends in order, and cannot know that another has had its queue paid. It fetches those receipts at 120,000 to 170,000 a second, and its new transfers wait behind them, so a resend pays them first. That lasts until it has caught up.
`a_new_transfer_does_not_wait_behind_transfers_that_are_already_paid` showed it on the virtual clock.

**The fix.** If a request's transfers waited 750 ms in the queue, were sent for the first time, and have only receipts of slots that were final before, all queued transfers form a *bypassed* lane.
Later ones get three requests in four for as long as that lane yields repeats. Its first unpaid request restores the order, so a file that is run again is reordered by about one window.
`new_transfers_pass_only_a_backlog_that_is_paid_and_do_not_starve_it` checks both.

The first version also took the client's own resends for a paid queue. New transfers then hid the backlog from the estimated window of release 0.4.0's validators, which doubled the resends in `failovers_between_saturated_validators_of_release_0_4_resubmit_a_bounded_share`.
The table of causes has the remedies that made old receipts cheaper.

## What remains

- Other banks' p99 of 1,204 ms on 100 machines. In the surge blocks took 290 to 570 ms instead of 190, and the slowest machines, which lost two or three cores to steal, executed a block 0.5 to 1.6 s after its certificate at the 90th percentile. No remedy was tried for that.
- The scenario's own surge of 10 s was not run on one machine, for lack of disk space.
- Sealing still runs on the consensus thread.
- A leader that omits a repetitive batch for three blocks can cause a report of omission, which suspends the ranking of leaders. The two runs whose events were checked had none.

## Other scenarios

One run each on 16 cores, with complete audits and no violation:

| Scenario | Result |
|---|---|
| `peak-uneven`, 7 validators with two cores, 100,000 a second | All finished; p99 5.3 s; 141,000 resubmitted, and 0.2% of the blocks' bytes repeated |
| `peak-deadlines`, 4 validators with three cores, 700 banks, 50,000 a second and ten times that for 3 s | 50,277 of 3 million expired, all with proofs, the last 5.4 s after its deadline. Other banks' p99 in the surge was 1,350 ms |
| `full-blocks`, 4 validators | p99 670 ms |
| `many-banks`, 4 validators, 1,200 banks | p99 555 ms, and 546 at the shared home. The origin took 11 us more for an own transfer |

`saturation` (KB15) did not change. With four validators at `--rate 2700`, in two alternating pairs, small banks' p99 in the last three surges was 1.8 to 2.2, 3.7 to 5.6 and over 8.7 s before these changes,
and 2.0, 3.9 to 4.5 and 8.4 to 8.9 s after. Failovers rose from about 385 to 650.
