# The promise check of release 0.3.0

The check was made by a model that wrote none of the product's code. [docs/promises.md](../docs/promises.md) has the promises and the results. The final runs are of `a9dcd96`.

## What the checker gained

| New promise | Check |
|---|---|
| `GET /v1/slots/{slot}/proof`, on which shared receipts depend | Sampled like blocks. The proof must verify, name that slot and match the chain; a 404 below a shown slot violates P3 |
| A request for the old media type gets 406 and admits nothing | A transfer is sent only in such a request, and must be in no block |
| A copy of a pending transfer is never refused | `overloaded` for the member's queue is a violation if that validator answered `pending` before, and still has to hold the transfer |
| Repeating or renewing a file never pays twice | `test_repeated_payments.py` runs the commands through a halt that outlasts the deadline and a kill of all, and counts each row in the blocks |

Not checked from outside: `Retry-After`, the client's retry budget, the I/O budget and the pool's bound. The checker's own member is too small to be overloaded, so one schedule runs it as member 0.

## Method

Every machine runs `delmora testbed deploy` with one seed. Validators run under `delmora testbed run`, which injects the scenario's faults and changes; each region has one `delmora load`, and one machine runs `delmora-checker record`.
Then all validators lose power, or get SIGKILL in the local runs. Before its restart, each machine lists the complete blocks in its archive and WAL with the checker's disk reader, and these lists are compared with the last 24 blocks that the checker had seen.
Validators restart under `testbed observe`. Both audits follow, so the checker covers its own requests and the whole chain, and `testbed report` every transfer of the load.

## 100 machines

Validators had two cores and 1 Gbit/s, the four load machines four cores, and the checker eight. Round trips were the reference ones, with an MTU of 1,500. The test network's tunnels use the validators' cores, and processors differ by up to twice between machines. One run.

| Seconds | Event | Result |
|---|---|---|
| 10 to 70 | us-east is killed; validators 0, 20, 40, 60 and 80 lose their disks | p99 792 ms meanwhile. All at the tip 12.3 s after the return, at 5.9 times real time. Exactly those five set a signing floor |
| 20 | Four validators are replaced | In force at 39.6 s, from slot 186 |
| 105 to 150 | 34 are frozen; five are killed at 130 s for 3 s | No block; 426 `pending` answers. The first block 0.6 s after the heal |
| 168.6 | Power loss of all, with the halt's backlog still open | Restarts from 171.3 to 174.2 s. The median validator delivered a new block at 173.4 s, and the checker saw one at 177.1 s |
| 207 | The backlog of 679,819 transfers has cleared | 57 s after the heal; full blocks need 27 s without the power loss. 2.0% of block bytes were repeats |
| 260 | The load ends | 0 of 3,944,596 transfers unfinished or expired. The largest RSS was 693 MB |

Slots 563 to 586 were on 97 or 98 of 104 disks. Four belonged to retired validators, which get no block after their handover. Validators 57 and 60 were still 45 slots behind, 18 s after the halt, and validator 26 eight.
With a quorum, the longest stall at any one validator was 7.1 s.

The checker compared 222,668 summaries, 25,950 statuses, 5,852 submission results, 4,753 lookups, 62,622 keys of bulk lookups, 652 statements and 567 slot proofs with the chain. Neither it nor the testbed reported a violation.
The checker got no `overloaded` answer in this run; the load got 159,993.

Release 0.2.0's run of a similar schedule, at `5420253`, had one violation, a first block 10 s after the halt, 262,061 expired transfers and 205,404 without an answer. The two were not alternated.

## Local runs

Eight validators on a shared 32-core machine, so their timings are noisy. Times are seconds after the warm-up.

| Schedule | Faults | Kill of all | Runs before `a9dcd96` |
|---|---|---|---|
| Shortened | us-east is killed from 5 to 30 and loses a disk; two replacements at 8; a halt from 55 to 70, with a restart | 73 | 4, one without the kill of all |
| Coin views | `backup_views = 0` and `max_leader_timeout_ms = 0`. A lost disk at 5; from 30 on, a kill every 5 s and a pause every 3.7 s; a halt from 60 to 70 | 100 | 1 |
| Handover | Three replacements at 20; a halt from 22 to 34 | 36, before the change is in force | 1 |
| Long halt | A window of 20 s. One validator is down from 5 to 65, and one from 30 to 60 without its disk; a halt from 105 to 150, in which another loses its disk | 153 | 2 |
| Overload | Blocks of 100 kB, ten banks, 1,200 a second with deadlines 20 s ahead; four times that from 5 to 30, and three times from 70 to 90. A kill at 15, a lost disk at 22, a halt from 45 to 57 | 82 | 4 |

### Accepted transfers that expired under overload

The checker requires that a block decides a `pending` transfer once its validator has been live for 10 s before the deadline. Only the overload schedule broke that rule, and only for the largest bank, as which the checker acted with deadlines up to 57 s ahead.

| Commit | Violations | Expired share of block bytes | Observation |
|---|---|---|---|
| `8f15485` | 0 | 10.5% | The API still refused a member whose backlog needed over 2 s |
| `4e1da6c` | 29 | 13.3% | Nearly all at one origin. Blocks included its transfers up to a minute after it had accepted them |
| `bfa2181` | 3 and 0 | 6.7% and 5.2% | Bulk batches age. The three waited for 30 s of the surge's backlog, and their deadlines fell at the end of the halt |
| `a9dcd96` | 27 | 6.1% | At two origins; 22 were accepted during the halt. 25 are in no block, and two were included after their deadlines |

The two runs of `bfa2181` first suggested that ageing had removed the starvation. The next run showed that it had not, or that there is a second cause. From 57 to 70 s the member's transfers took effect at 700 a second or more,
so it was not short of block space as a whole. Two guesses from reading the code are untested: an origin seals bulk transfers only while all its pooled bytes are below its credit, so its other members can keep that class waiting;
and deferred transfers return to the front of a member's queue. The checker's rule was left as it is. No such transfer took effect later, so no answer was wrong.

### Reports that were no faults of the product

| Report | Explanation |
|---|---|
| The testbed's P6 in three overload runs, for up to four transfers: an effect despite `expired`, or an id applied again | As member 0, the checker signs bodies from the chain again with later deadlines. The record has its submission of every such second body, and the ids that were applied twice were over 90 s apart, with a window of 60 s |
| The testbed's P4 for the three retiring validators, in both handover runs | The kill of all ended the process that records a change, and only their successors were observed afterwards. In the run that was examined, the checker's statuses show all three at the end of their handover, 256 slots after the change |
| A stall of 7 s "with a quorum" in the first coin view run | The testbed does not count a validator below its signing floor, or one that is still starting. The floor was slot 192, and restarts took 2 to 5 s at a load average of over 100. On the quieter machine the stall was 2 s |
| A stall of 4 to 10 s at the end of some of the checker's records | It observes nothing between `record` and `audit` |
