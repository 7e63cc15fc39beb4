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

## After the fixes

The changes are in [client-overload.md](client-overload.md), [shared-validators.md](shared-validators.md) and [request-window.md](request-window.md), with their own gains on one machine or in the simulator. The machines took 320 core-hours, in three sets.
Set 2 was the quietest. In set 3, other guests took 2.9 to 5.3 of the 8 cores of the largest bank's machine during the halts and the outage, and up to 2.9 of a validator's 4.
"Before" is 56bb3781, "first" is c2f74261, and "final" is 70cea1e1. Later commits change which origins count as unreliable, and when batches are requested.

| `peak-halt`, in this order | Set | Cleared, s | The 1,800 banks' p99 is under 2 s, s after the heal | Connections of validator 48 | Failovers | Resent transfers | Unfinished |
|---|---|---|---|---|---|---|---|
| Before | 1 | 38.9 | 20 | Up to 7,274 | 15,604 | 852,141 | 0 |
| First, with a halt of 9 s | 2 | 17.9 | 11.5 | 3,177 to 3,183 | 15,771 | 374,876 | 0 |
| Final | 3 | Not within the run | 25 | 3,177 to 3,185 | 24,271 | 1,187,368 | 285,342 |
| Before | 3 | 39.4 | 20 | 3,177 to 7,276 | 16,542 | 1,186,620 | 0 |
| Final | 3 | 23.0 | 15 | 3,177 to 3,189 | 16,032 | 384,572 | 0 |
| Before | 3 | Not within the run | 25 | 3,177 to 7,276 | 17,331 | 1,348,997 | 173,654 |
| Final | 3 | 23.8 | 10 | 3,177 to 3,185 | 14,731 | 489,091 | 0 |

**The target for connections is met, and that of 15 s is not.** The unfinished transfers were on the largest bank's machine. The first run of the final build was as bad as the old one: the chain carried only 18 to 26 MB/s for 3 s after the heal, and needed two coin views. That was not traced.

Where the time went in the run of 23.0 s, whose limit is 4.7 s:

| ms from the slot's start, in the slots proposed from 15 to 30 s: median slot / slowest 1% | Half of the machines | 90% | Last |
|---|---|---|---|
| Proposal | 4,025 / 9,319 | 4,799 / 10,305 | 5,080 / 10,833 |
| Prepare vote | 4,813 / 10,810 | 5,096 / 10,874 | 5,231 / 10,954 |
| Certificate | 5,249 / 10,956 | 5,281 / 10,965 | 6,330 / 14,253 |
| Executed | 5,356 / 11,053 | 5,678 / 11,332 | 20,135 / 23,954 |

| From 15 to 30 s | Median machine | 90% | Highest |
|---|---|---|---|
| Busy cores of 4, with the tunnels | 2.2 | 2.5 | 3.1 |
| Sent Mbit/s of 2,500 | 635 | 719 | 941 |
| Disk busy | 19% | 25% | 29% |
| New connections a second | 0 | 0.2 | 1.2 |

The last to execute, in 98 of 100 slots, were two machines that had lost 2.0 and 2.7 cores.
**What stands in the way:** the chain works off the missed slots at 60 to 80 MB/s of 128 while its machines are half idle, and 11 to 13% of those bytes are repeats. The median slot waits 0.8 s from its proposal to its prepare vote, probably for its batches. A credit of three blocks instead of two did not raise that rate in set 3. The largest bank then needs 5 to 10 s more than the others.

| Scenario | Build, set | Result | Target |
|---|---|---|---|
| `peak-overload`, 48 s | 0.5.0, 3 | Goodput 388,258; other banks' p99 1,824 ms; 462,256 unfinished | 300,000; 1,000 ms |
| | Final, 3 | 442,374; 2,216 ms; cleared after 39.6 s | |
| `peak-shared-overload`, 48 s | Before, 1 | 249,705; 1,218 ms; 7.7 million unfinished | The same |
| | First, 2 | 320,348; 1,188 ms; 3.1 million | |
| | Final, 3 | 298,969; 1,113 ms; 6.6 million, with a generator that was 11 s late | |
| `peak-deadlines`, 60 s | First, 2 | The last proof came 5.4 s after its deadline; other banks' p99 2,080 ms | 2 s |
| | Final, 3 | 10.9 s; 1,719 ms | |
| `peak-region-outage`, 60 s | Before, 1 | Maximum 4,995 ms; p99 942 from 2 s after the onset; at the tip in 20.7 s | 2,000; 850; 20 s |
| | First, 2 | 3,299; 740; 23.2 s | |
| | Final, 3 | 22,466 ([KB951](bugs/kb951-one-bank-waits-for-its-region.md)); 2,053; 24.2 s. The largest bank's machine had a p99 of 4.5 s before the fault | |
| `peak-uneven`, 20 s | First, 2 | 214,976 a second; a stall of 5.7 s | No stall over 1.5 s |
| `peak-burst`, 15 s | Final, 3 | 300,414 a second; p99 827 ms | 800 ms |

- **The transfers without an outcome in `peak-deadlines` were never sent.** The largest bank's queue of 1 GiB refused 50,051 and 108,835 at once, and every other transfer had a proved outcome. That probably explains the 45,292 of 0.5.0 too. The report now shows such refusals.
- **The largest bank of `peak-shared-overload` never catches up.** It sends 143,000 a second before the surge, through three validators that use 3.2 of their 4 cores, and its own software resends 16 to 19 million transfers.
- **KB560 is not settled.** One pair of `peak-overload` shows a higher goodput and a higher p99 than 0.5.0, and the earlier builds were not run.
- **Violations.** Five runs of set 3 reported P4, each for one validator that was behind when the run ended. Other guests had taken 1.9 to 2.9 of its cores. No run had a fork, a repeated transfer or a false receipt.
- `peak-burst` of 0.5.0 never began, because one validator started too late.
