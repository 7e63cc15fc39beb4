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

`ceiling` for 20 s, one run each:

| Offered, thousands a second | 400 | 600 | 800 | 1,000 |
|---|---|---|---|---|
| Goodput with seven cores a validator, and four for the generator | 369 | 434 | 389 | 356 |
| Goodput with five cores a validator, and a cheaper generator | 370 | 575 | 728 | 763 |
| Its p99, ms | 743 | 1,015 | 1,763 | 4,107 |

In the first row the generator took 8.8 us a transfer, and was the limit. In the second, a validator took 3.1 us a transfer and at most two cores, and the origin 0.9 us more.

## What remains

- After the surge the largest bank's backlog cleared at only about 100,000 a second more than it sent, so a normal latency within 5 s of the backlog's end is not shown.
  One task serves its connection on each side. Those threads also waited for a core two to four times as long as they ran, so the limit is not isolated.
- Sealing still runs on the consensus thread.
- Nothing tests the rule that an origin whose ledger is behind seals one batch at a time.
