# KB413: goodput falls beyond about 400,000 transfers a second

Open. [The measurements](../peak-measurements.md) have the runs.

- In `ceiling`, with 200 banks, the validators used only 1.2 to 1.3 of their seven cores each, and the generator lagged from the step of 600,000 or 800,000 on. It has four cores there, so it may be the limit.
- `peak-overload`, whose generator has sixteen cores, reached 700,000 a second for 4 s. That points to the generator too, or to a backlog that needs longer to do harm.
- After that surge the p99 returned to 680 ms in one run and rose again 10 s later. Four validators wrote about 260 MB a second to one disk, and the runs' stage times were not kept.
- An earlier profile had `CopyIndex::index_member` as half of the consensus thread ([replica-cost.md](../replica-cost.md)). The `ceiling` runs here already had the bound on that indexing.

Two more runs of `peak-overload`, with four validators on one disk, showed a cause of its late collapse. After the surge the machine read 0.9 to 1 GB a second from the disk, and slots waited up to 40 s for execution.
In 32 s the `api-blocking` threads read 13 GB in 7,316 calls, against 0.8 GB for `ledger` and 0.6 GB for the index's merges. That fits whole blocks that are read from the archive for the receipts of resent and polled transfers,
once those blocks have left the cache; the calls were not traced. The reads delay execution, which causes more resends.

Next: build such a receipt from its batch alone, and give those reads a budget below the ledger's. For `ceiling`, give the generator more cores.
