# Recovery at the peak

## The questions

One machine cannot answer these, because four validators on it recover from the halt of KB680, and 100 share its cores and disk:

1. Where does the time go after a halt of 10 s at 100,000 transfers a second, when 1,800 small banks share three validators?
2. Do the fixes end that collapse, and that of an overload (KB682), while the load continues?
3. What do they change in `peak-overload`, `peak-deadlines` and `peak-region-outage`?

## Method

100 validators on four cores each, of which the emulated network takes about 1.2, with 2.5 Gbit/s and the reference round trips. The banks have ten machines of eight cores. Other guests took 0.1 to 0.3 cores from the median validator, up to 2 from the worst, and up to 5 from a machine of the banks.
In `peak-halt` and `peak-shared-overload`, 1,800 banks with four transfers a second each list validators 0, 48 and 49. So does the largest bank, which makes them harder than the tester's run of KB680, where it shared one of the three.
Times count from the end of the warm-up. The halt lasts from 5 to 15 s.

## Where the time went before the fixes

One run of commit 56bb3781, whose failover and batch recovery are those of 0.5.0.

**The backlog took 38.9 s to clear, and the limit is 4.7 s:** 1,032,250 transfers waited at the heal, full blocks carry 320,000 a second, and 100,000 a second keep arriving.

| Seconds | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 | 30-35 | 35-40 | 40-45 | 45-50 |
|---|---|---|---|---|---|---|---|---|---|---|
| All arrivals: p50, s | 0.48 | 11.7 | 8.8 | 4.3 | 1.1 | 0.70 | 0.51 | 0.52 | 0.56 | 0.57 |
| p99 | 12.3 | 33.0 | 29.6 | 28.4 | 22.8 | 21.9 | 20.5 | 15.5 | 11.5 | 8.0 |
| The 1,800 banks: p50 | 0.58 | 13.4 | 12.5 | 9.9 | 7.3 | 4.4 | 1.6 | 0.72 | 0.73 | 0.67 |
| p99 | 12.5 | 19.9 | 18.3 | 21.5 | 16.8 | 8.8 | 4.8 | 1.7 | 1.3 | 1.2 |

| ms from the slot's start, in the slots proposed from 15 to 30 s: median slot / slowest 1% | Half of the machines | 90% | Last |
|---|---|---|---|
| Proposal | 2,905 / 9,475 | 3,526 / 10,184 | 4,176 / 11,122 |
| Prepare vote | 3,671 / 11,079 | 3,837 / 11,130 | 3,993 / 11,288 |
| Certificate | 3,949 / 11,280 | 3,965 / 11,326 | 4,594 / 11,402 |
| Executed | 4,096 / 11,316 | 4,696 / 11,462 | 10,122 / 14,855 |
| Executed, before the halt | 232 / 263 | 263 / 290 | 613 / 10,830 |

| From 15 to 30 s | Median machine | 90% | Highest |
|---|---|---|---|
| Busy cores of 4, with the tunnels | 2.3 | 2.7 | 3.4 (validator 0) |
| Sent Mbit/s of 2,500 | 528 | 613 | 805 |
| Disk busy | 18% | 24% | 30% |
| New connections a second | 0 | 1 | 313 (validator 48) |
| Most connections | 1,278 | 1,864 | 7,274 (validator 48) |

The machines mostly waited, in three phases:

1. **15 to 23 s: the 40 missed slots.** The chain carried 60 to 70 MB/s of 128. Only four of those blocks were full. The last machine to execute, in 88 of 100 slots, was one that had been frozen and had lost 1.3 cores to other guests.
2. **Until 35 s: the small banks.** Clients made 15,604 failovers and resent 852,141 transfers. Validator 0 went from 3,177 to 4,615 connections, and its `/metrics` took up to 5 s. They recovered here, unlike in the tester's run.
3. **Until 54 s: the largest bank.** Validator 0 finalized 5,000 to 12,000 transfers a second, hardly more than the small banks sent. Its API threads took 1.1 cores for that, and busy and stolen time came to 3.6 to 3.9 of the four. That bank's backlog shrank only slowly.

`peak-shared-overload` showed the third phase alone, and there it did not end. The largest bank left 7.7 million transfers unfinished and resent 22 million, while blocks were 28% full. The other banks had a p99 of 1.2 s, and the 1,800 of 1.5 s.
When the small banks stopped, validator 0 finalized 160,000 a second.

`peak-region-outage`, for 60 s, had a maximum of 4,995 ms and a p99 of 942 ms from 2 s after the onset, and the region was at the tip after 20.7 s. One validator's disk stalled at the end, which is its P4 report. That validator then started too late for `peak-deadlines`, whose network never began: a test network has no runtime records, so it needs all validators at its first start.
