# The promise check of release 0.3.0

The check was made by a model that wrote none of the product's code. [docs/promises.md](../docs/promises.md) has the promises and the results. It was made on `a9dcd96`, and [repeated](#the-second-check) after the changes to sampled views and the data path.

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

## The second check

### Sampled views with the coin before the votes

The review of `de8c7bf`, and of every other change to the core through `f891f2e`, found no fork, permanent halt, ban of an honest validator or panic. The tests are in `sampled_view_faults.rs`.

| Attempt | Why it fails | Test |
|---|---|---|
| Restart between a commit vote and the timeout, so that the lock has no coin | The timeout waits for the coin, and then takes the logged certificate | A power loss of all at 60 offsets, after which exactly a quorum returns. Without the replay of that record, the test finds a fork |
| Vote or time out without the coin | Both rules need the winner | `f + 1` validators get no coin for 10 s |
| Lose an escalation when the coin extends a deadline that has passed | The later deadline schedules it again | The coin arrives at 50 offsets, with `f` validators paused |
| Get a peer banned for a vote whose kind the receiver's configuration forbids | Agreement messages are checked only for slots whose configuration the own chain has fixed, and a synced certificate may have any view | A validator that is down, wiped or cut off crosses the switch to version 3, six validators to seven, and seven to six |
| Have a verifier refuse a sampled view's commit certificate | None restricts the view | Read in the clients and `verify`; the checker and the Rust client verified a run of 607 slots in coin views |

The test of the switch at first passed with the view check restored for synced certificates. It needs a third change, after which the laggard knows a slot's signers but not its version; then it finds the ban.
The tests of six and seven validators at first halted, because they killed `f` validators while the wiped one was below its signing floor.

A temporary campaign sent most slots to sampled views, with restarts of random subsets, up to four selective drops at once, and no requests for stalled state. Two fifths of its seeds changed the version or the set's size,
and two fifths had `f` Byzantine validators. 3,000 seeds on `6b88b6e` and 2,000 on `69fc55f` decided 176,000 slots in sampled views, without a failure.

### The reply budget test

Since `a24c446` the test had one burst of requests, and the loss ended 5 s later. It now requires a refusal in each of five bursts, ends the loss at the instant of the last one, and allows 5 s to catch up. Seeds 1 to 6 pass.
With holds of 1.5 s instead of 1 s, three of those seeds needed longer; one was measured, at 8.6 s. That cause was not isolated.

### Local runs

The scripts were written again from the table above, so the choice of validators and the checker's rate (50 operations a second under overload) may differ from the first check's.
The four schedules without overload passed the checker on `75b9ee0` and on `f891f2e`. The overload schedule ran at load averages of 30 to 40, up to five runs at once:

| Build | Accepted transfers that expired | Transfers applied, thousands |
|---|---|---|
| `6b88b6e` | 4 | 213 |
| `75b9ee0`, `8df6cbf` and `62c0020`, in which a batch that expires in the pool counts as waste | 0, 8, 9, 22, 5, 10 | 199, 221, 210, 221, 204, 198 |
| The last two without that waste | 8, 6, 3, 1 | 219, 218, 218, 221 |
| `8df6cbf` without it, and without the split between co-holders (D10) | 1 | 201 |
| `69fc55f` and `f891f2e`: without that waste, and an origin with a backlog ends no deferral early | 3, 1, 3 | 223, 221, 222 |

One earlier run, with a fifth of the checker's rate, had no violation.

**Underfull blocks.** In the second row, blocks were as little as 27% full for 10 s after a surge. A simulator comparison was inconclusive, and the client was wrongly suspected next. A log of each origin's state showed the cause:
nearly all origins with a backlog were penalized, with megabytes queued and under 50 kB sealed. Three runs each of `62c0020` had 86 to 120 such slots with that waste, and 46 to 67 without it, many of them just after the halt.

**Expired accepted transfers.** Most had been sent to one validator only. The member's queue took 20 to 25 s at the bank's three validators, and single waits reached 54 s, while dozens of later transfers passed.
That fits the queue, a deferral of 16 s for a co-holder that lacks the transfer, and the random order after the halt or the restart. No single transfer was traced, and one run supports the deferral's part.
The queue alone exceeds the checker's 10 s, so no order of sealing satisfies its rule. The rule and the code were left as they are.

| Report of the testbed | Explanation |
|---|---|
| P6 for up to three ids, in seven overload runs | As in the first check. In the four runs that were examined, the checker had submitted every second body, and each was applied at least a window after the first |
| P4 for two retiring validators, in the last handover run | The kill of all lost the record of the change. Both retired within 2 s of their restart and were then not ready, so their observers never started. The checker's statuses show them following the chain |

### 100 machines again

Commit `c26335b` ran the first check's schedule with 245 s of load, on four-core machines with each validator pinned to two cores. The independent model wrote the checker and the scripts; the author of the data path started them.

| Seconds | Event | Result |
|---|---|---|
| 10 to 70 | us-east is killed, and loses five disks | p99 737 ms meanwhile. All at the tip after 10.9 s, at 6.5 times real time; p99 687 ms |
| 20 | Four validators are replaced | In force at 39.6 s |
| 105 to 150 | 34 are frozen; five are killed for 3 s | The first block 0.45 s after the heal |
| 163 | Power loss of all | Restarts 3.2 to 7.2 s after the last block that the checker saw, and the next block after 8.1 s. Slots 547 to 570 were on 100 of 104 disks |
| 181 | The backlog of 680,026 transfers has cleared | 30.8 s after the heal; full blocks need 27.2 s without the power loss. 1.5% repeats |
| 245 | The load ends | 0 of 3,720,320 unfinished. The largest RSS was 438 MB |

Neither the checker nor the testbed reported a violation. No slot reached a coin view, so sampled views were checked independently only at 8 validators.

## The third check

Another model that wrote none of the product's code compared the list of promises with the manual, and added eight: saved proofs, stolen keys, streams, time ranges, the handover, isolation, clocks and memory.
The checker now counts slots by deciding view. On `6b74cf7` and `7988a88`, which answered a body past its deadline without a signature check, it also sent forged ones and verified the answers' proofs. Both were reverted.

### The schedule

The scripts were written again, for one-core machines: 4,000 transfers a second, and a window of 150 s.

| Seconds | Event |
|---|---|
| 10 to 70 | us-east is killed, and loses a fifth of its disks |
| 20 | 4% of the validators are replaced |
| 120 to 165 | `f + 1` are frozen; 12% are killed at 145 s for 3 s |
| 178 | One validator loses its disk, more than a window after the genesis |
| 182 and 187 | Twice 18% restart with `max_leader_timeout_ms = 0`. The others join their timeouts, so coin views decide |
| About 213 | Power loss of all, during those coin views. All restart with the default settings |
| 250 | The load ends |

### Local runs

The machine was shared, at load averages of 40 to 100, so no timing is reported. A kill of all stands for the power loss. Each row is one run.
"Short deadlines" has blocks of 100 kB, deadlines 5 s ahead, surges of two and three times the capacity, a kill and a halt of 12 s.

| Commit | Schedule | Validators | Slots; in coin views | Transfers applied | The checker's violations | Fewest disks with one of the last 24 blocks |
|---|---|---|---|---|---|---|
| `f2b8740` | The above | 16 | 1,018; 90 | 1,014,119 | 0 | 15 |
| `f2b8740` | The above, at 1,000 a second | 32 | 908; 51 | 254,283 | 0 | 32 |
| `f2b8740` | Overload | 8 | 596; 0 | 223,235 | 0 | 8 |
| `f2b8740` | Short deadlines | 8 | 525; 0 | 134,942 | 0 | 8 |
| `f2b8740` | Coin views | 8 | 552; 552 | 192,893 | 0 | 7 |
| `6b74cf7` | The above | 16 | 1,000; 101 | 1,012,052 | 0 | 16 |
| `6b74cf7` | Overload | 8 | 639; 0 | 212,729 | 0 | 8 |
| `6b74cf7` | Short deadlines | 8 | 546; 0 | 133,736 | 0 | 8 |
| `6b74cf7` | Long halt | 8 | 645; 0 | 139,233 | 0 | 8 |
| `7988a88` | The above | 16 | 997; 101 | 1,013,930 | 0 | 16 |
| `7988a88` | Overload | 8 | 622; 0 | 220,260 | **1, of accepted transfers** | 8 |
| `7988a88` | Short deadlines | 8 | 523; 0 | 135,747 | 0 | 8 |

- Every coin view was a sampled one. A run of 100 validators on 18 contended cores was abandoned: it had 15 slots after 80 s.
- **An accepted transfer still expired under overload,** one of 2,537. Validator 0 received it at 16.3 s, with a deadline at 32.1 s, while its member's queue grew; transfers of 14.5 s waited for 12 s or more.
  The order is still not kept: most of those of 16 to 22 s were not included before the halt at 45 s, and some of 26.4 s were included at 29.5 s. No answer was wrong.
- The testbed reported one P6 in the second overload run: an id took effect in slots 20 and 324, 76 s apart with a window of 60 s. The second body was another one, which the checker had submitted as member 0.
- Validators closed API connections for `max_connections` within a second of the end of a freeze. All local clients share one address, and so its limit of incomplete handshakes (not isolated).

### The review of the data path

Each cell has seeds 1 and 2 of `simulate bench healthy --duration-s 14 --validators 16 --misbehaviors transfer-flooder,false-demand`, at the full load. No invariant was violated.

| Build | Unfinished with `--cpu-cost-factor 8`, thousands | Settled p99 in ms with `--machine-costs`, `silent-relay,abstainer,premature-timeouts` and `--placement paired` |
|---|---|---|
| `f2b8740` | 19, 14 | 6,553, 8,674 |
| `6b74cf7`, whose credit shrinks while verification is saturated | 102, 105 | Infinite, 12,243 |
| The same without that rule | 28, 23 | |
| The rule leaves an origin six blocks of its own throughput | 80, 97 | |
| The rule also shrinks what a pool accepts | 100, 102 | |
| `7988a88`: the rule leaves an origin a third of the largest origin's pooled bytes | 36, 31 | Infinite, infinite |
| A draft: a proposer excludes an origin that sends beyond its pool's credit | 0, 0 | 1,088, 1,109 |
| That draft, if another flooder forwards the offers | 82, 89 | |

Flooders keep verification saturated, and only honest origins then seal less. The draft also excluded honest origins that had not been told a false demand:
`overload` with `selective-demand` at 31 validators fell from 97% to 92 and 88% goodput.

### On 100 machines

The schedule ran once on `0097d4d`: 96 one-core and four two-core validator machines, 60,000-byte packets, the reference delays and 4,000 transfers a second. Both audits finished, with no violation, and no transfer of the load was unfinished or expired.
Of 1,029 slots, 70 were decided in backup views and 54 in sampled coin views. After the power loss, each of the last 24 blocks was on all 100 active disks. The model that changed the core started the scripts.

It missed speed targets that were not its subject: the region caught up at 7.5 times real time, the longest stall with a quorum was 3.6 s, and repeats took 8.2% of the bytes from the halt to the last restart.

## The fourth check

A model that wrote none of the product's code committed the schedules as [one command](../docs/checker.md#the-schedule-for-one-machine). The checker's rules are unchanged.
`overload` follows the first check's table, so its validators and the 3 s of its first kill may differ from earlier runs. These are all the runs, on a shared 32-core machine with slots of 250 ms and no network delays.

| Commit | Schedule | Validators | Slots | Transfers applied | `pending` answers | The checker's violations | Fewest disks with one of the last 24 blocks |
|---|---|---|---|---|---|---|---|
| `38712f4` | `full` | 10 | 1,291 | 191,546 | 2,294 | 0 | 10 |
| `c95f097` | `full` | 100 | 1,335 | 189,208 | 2,915 | 0 | 100 |
| `38712f4` | `overload` | 8 | 498 | 198,576 | 2,967 | 0 | 8 |
| `c95f097` | `overload` | 8 | 501 | 193,045 | 3,124 | 0 | 8 |
| `c95f097` | `overload` | 8 | 500 | 197,214 | 2,907 | 0 | 8 |

- In both `full` runs no transfer of the regular load was unfinished or expired. That of 100 validators took 384 s, and about 8 cores on average.
- No slot reached a coin view, and a kill of all does not test fsync.
- `full` hardly tests refusals: the checker got 6 and 1 `overloaded` answers, against 825 in the first `overload` run.
- Before the fix of KB1, some overload runs had no violation either. Three runs therefore support that fix, and its simulator test shows it.
- The testbed reported one P6 in the last run, which was [false](bugs/kb29-testbed-reports.md).

## Release 0.4.0

A simulator campaign on `0811fed` had no failure in 2,000 seeds from 71000000, or in 8 seeds from 72000000 with 100 or more validators.
The schedule `full`, with 100 validator processes, had no violation in one run on that commit.

## Summary through release 0.4.0

Unless stated, each row is one run. The first is of commit `0097d4d`, release 0.3.1; the last two are of `c95f097` (one overload run of `38712f4`), after it; the others are of `f891f2e`, before release 0.3.0. All have random ids, single signatures, and banks that resend, poll and send conflicts. The checker records throughout, and every audit finished.

| Setting | Faults | Slots | Transfers applied | The checker's violations | Fewest disks with one of the last 24 blocks |
|---|---|---|---|---|---|
| 100 validators on their own machines, most with one core, in four regions; MTU 60,000, 4,000 transfers a second, a window of 150 s | A region is down for 60 s and loses five disks; four validators are replaced meanwhile; a halt of 45 s with 12 restarts; a disk lost after a window; a power loss of all during coin views | 1,029 | 1,013,626 | 0 | 100 of 104; the other four had retired |
| 8 validators on one machine, 1,500 a second, a window of 60 s | The same, shortened: one lost disk, two replacements, a halt of 15 s, a kill of all | 505 | 163,253 | 0 | 10 of 10 |
| The same with a window of 40 s; coin views decide every slot | A lost disk, rotating kills and pauses, a halt of 10 s, a kill of all | 607 | 200,231 | 0 | 8 of 8 |
| 8 validators, 1,000 a second, a window of 40 s | A halt and a kill of all while three validators are being replaced | 485 | 104,146 | 0 | 11 of 11 |
| The same with a window of 20 s | Outages and a halt that outlast the window, two lost disks, a kill of all | 710 | 153,366 | 0 | 8 of 8 |
| 100 validators on one machine without network delays, 500 a second, blocks of 100 kB, a window of 150 s ([`full`](../docs/checker.md#the-schedule-for-one-machine)) | A region is down for 30 s and loses five disks; four validators are replaced meanwhile; five restores from backup; rotating kills and pauses; one member offers twice the capacity; a halt of 30 s with ten restarts and a lost disk; a kill of all | 1,335 | 189,208 | 0 | 100 of 100 |
| 8 validators, blocks of 100 kB, surges of up to 2.4 times their capacity, a window of 60 s; the checker is the largest bank (`overload`, three runs) | A kill, a lost disk, a halt of 12 s, a kill of all | 498, 501, 500 | 198,576, 193,045, 197,214 | 0 | 8 of 8 |

On release 0.4.0 (`0811fed`), one more run of `full` had no violation.

In the first run every transfer of the load got a definite answer, and none expired. Coin views decided 54 slots, all of them sampled ones.
Blocks decided 1,139 of the checker's 1,241 `pending` answers; the deadlines of the others passed before their validator had been live for 10 s.

The power loss drops unsynced page cache but keeps direct writes, which the WAL and the archive use. It shows that a write precedes its vote; only the simulated disk would catch a missing fsync.

## Protocol version 4

A model tester that wrote none of the code ran release builds on four shared cores of one machine, with mutual TLS, no network delays, and a deduplication window of 20 s unless stated.
Beside `delmora load` and the checker, a second recorder raced payments, renewals, edits and cancels through the API and the commands, killed commands, and resubmitted ids of any age under new deadlines.
After a lost disk or index, it killed `f` other validators, and asked the restored one for up to 600 old ids. Every answer was compared with the chain.

- **Main:** kills, a pause longer than the window, a lost disk after three windows, a deleted `index/` and `permanent-log/`, a halt of 26 s, a kill of all with `f` absent, a reboot of all with one absent
  (no block after `f` runs of `delmora resume`, progress after `f + 1`), a replaced validator, a reboot of all, and a lost disk with kills during its restoration.
- **Switch:** a rolling upgrade from 0.4.0 with one rollback, a kill of all, the switch with one validator down and the others killed, a killed migration, a lost disk, a deleted index and log on all, and a reboot of all.
- **Random:** a seeded sequence of such faults, of restored backups and of rapid kills.

| Commit | Validators, rate | Faults | Slots | Transfers applied | Wrong answers |
|---|---|---|---|---|---|
| `da711403` | 8, 400 | Main | 980 | 90,226 | 0 |
| `da711403` | 7, 200 | Switch | 778 | 32,637 | 0 |
| `da711403` | 7, 100 | Switch, while coin views decide every slot | 796 | 17,889 | 0 |
| `da711403` | 7, 200 | Every disk is lost in turn; then all lose `index/` and `permanent-log/` at once | 1,034 | 51,546 | 0 |
| `da711403` | 7, 200 | Random, with a quota of 1,200 that no member reached | 797 | 41,384 | 0 |
| `da711403` | 7, 200 | Random, with a quota of 400 | 811 | 37,466 | 0 |
| `331cc6ac` | 8, 300 | Random, with a window of 24 s | 872 | 64,518 | 0 |
| `331cc6ac` | 7, 300 | Random | 911 | 58,659 | 0 |
| `331cc6ac` | 7, 3,000 | Three lost disks, an inverted byte in every validator's permanent log, a truncated index table | 826 | 543,572 | 0 |
| `331cc6ac` | 7, 200 | A quorum starts from unmarked snapshots, with and without a reboot; it halted both times | 451 | 18,443 | 0, but the stall below |
| `331cc6ac` | 7, 200 | Two validators are down for 40 s | 339 | 15,798 | 0 |
| `7c4785ab` | 8, 300 | Random, with a window of 30 s | 965 | 64,291 | 0 |
| `44b7440f` | 8, 400 | Main | 1,056 | 90,049 | 0 |
| `44b7440f` | 7, 200 | Switch | 792 | 33,293 | 0 |
| `f30efce0` | 8, 400 | Main | 1,094 | 90,712 | 0 |
| `f30efce0` | 7, 200 | Switch | 788 | 33,211 | 0 |

As a control, a build without the permanent log failed the second recorder's check after its lost disk: 742 contradicted answers, and that validator stopped with a conflicting chain.

**One violation, of liveness.** In the run with snapshots, a validator proved no absence for 10 s while a quorum finalized blocks. The cause needs no fault: a renewal or cancel used an id while the absence of its expired attempt was being attested,
and the peers then refused the whole assertion. That request got `overloaded` after 5 s, and the client's other absences waited behind it: 6 of 6 times on `331cc6ac` and `44b7440f`, and never on release 0.4.0.
Every run before the fix had it or an unanswered absence in an outage, which the checker accepts, because `overloaded` decides nothing. With [the fix](api-version-4.md#an-absence-beside-a-later-use) in `f30efce0` it occurred 0 of 6 times, and absences failed only in the halt.

**Observations that are no violations.**

- Before each switch, version 3 paid 2 to 11 of the checker's ids again, after their retention and under a new deadline, as documented. No id was used twice from the switch on.
- For one window of slots after the switch, a paid dated id whose range has ended is `pending`. The API's manual now says so.
- While a validator restores its history, old dated ids are `indeterminate` and old permanent ones `overloaded`. None was `unknown`.
- In a halt, a request that needs an absence takes up to 10 s, whatever its `timeout_ms`.
- With a quota of 400, payments stopped below 350 ids, and cancels only at 400.

Not covered: more than eight validators, partitions, Byzantine validators, clock steps, a real power loss, cold stores and the Python client.
