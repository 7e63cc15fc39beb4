# The simulator's targets with a genesis of version 4

## Problem

A genesis of version 4 has another `network_id`, and thus another order of leaders. With it, `check-targets` missed five targets that it had met, and met three that it had missed.
Each new miss was repeated with `--protocol-version 3`, and with other values of `--genesis-seed` or `--seed`, to separate the version from the order. Each figure is one run, and the first of version 4 is the tier's.

| Case | Limit | Version 3 | Version 4 | Cause |
|---|---|---|---|---|
| `repeat-flooder,silent-relay,...` at 31 validators, p99 in ms | 1,500 | 1,531, 1,662, 1,076, 1,440, 1,474, 1,194 | 1,855, 1,649, 1,492, 1,146, 1,437, 1,052 | The order: both versions miss with two of six. Not traced |
| `stalling-leader,commit-abstainer,...` at 31, p99 in ms | 1,500 | 1,231, 1,362, 837, 1,386, 763, 1,391 | 1,502, 737, 1,351, 1,192, 1,374, 714 | The order: the means are 1,162 and 1,145. Not traced |
| `gray-failure`, maximum in ms | 2,000 | 1,913 | 2,097, 1,881 | The order: another genesis of version 4 meets it. Not traced |
| `overload` at 100, goodput in percent | 95 | 96.4, 95.4 | 92.5, 96.5, 94.7 | See below |
| `saturation`, ms until latency is normal, seeds 1 and 2 | 5,000 | 0, 0 | Never, 0 | See below |

**`overload`.** In three of the five runs, the traffic other than batches is 0.4 to 0.5 MB a second for each validator instead of 0.2, as when a late slot makes collectors send their certificates to all peers (D5).
Those have the three lowest figures. Without that, the versions are equal: 96.4 and 96.5. With it, version 4 is 0.7 and 2.9 points lower. Its second, larger certificate of execution votes is a likely cause, which five runs do not establish.

**`saturation`.** Honest leaders fail during the surge. Each validator decides by its own allowance whether a failure counts (L6), so the lists of suspects differ: after the surge, 4 of 16 validators time out two leaders that the others accept.
Those leaders' slots then need the most distant voters, and their commit certificates take about 270 ms instead of 190. That lasts until the scores lapse, and keeps the run's last second above 1.5 times the earlier p99. No rule of version 4 is involved.

## Decision

The five are rows of `known_misses.tsv`, with their limits unchanged.

| Option | Why not |
|---|---|
| Run the tier on a genesis that meets more targets | It would hide misses that a real network can draw |
| Send the second certificate only to the collector's usual recipients | Not measured; faulty collectors could then withhold it |
| Drop a suspect whose view succeeded without the own vote | Not measured; an attacker could leave the list by behaving once |

`bench-sync` reaches the tip after 3,930 ms instead of 3,060. It has no option for the version, and the difference is not diagnosed.
