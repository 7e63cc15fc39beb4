# KB413: goodput falls beyond about 400,000 transfers a second

Open, and not traced. [The measurements](../peak-measurements.md) have the runs.

- In `ceiling`, with 200 banks, the validators used only 1.2 to 1.3 of their seven cores each, and the generator lagged from the step of 600,000 or 800,000 on. It has four cores there, so it may be the limit.
- `peak-overload`, whose generator has sixteen cores, reached 700,000 a second for 4 s. That points to the generator too, or to a backlog that needs longer to do harm.
- After that surge the p99 returned to 680 ms in one run and rose again 10 s later. Four validators wrote about 260 MB a second to one disk, and the runs' stage times were not kept.
- An earlier profile had `CopyIndex::index_member` as half of the consensus thread ([replica-cost.md](../replica-cost.md)). The `ceiling` runs here already had the bound on that indexing.

Next: keep the stage times and the CPU time of each thread, give the generator more cores, and put the data on separate disks.
