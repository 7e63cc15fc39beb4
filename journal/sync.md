# Sync and state sync

## Problems

On 100 machines a returning region hardly caught up: range sync preferred holders in its own region, and there was one. It remembered no failure, so silent
neighbours wedged it. After a one-way cut it fetched each block about seven times; by reading, that is because every peer answered a request for an archived
item with the whole block. An empty disk replayed from slot 1, and a damaged slot took a second to repair.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| How to verify the index | Copy a peer's tables and compare digests; per-slot key lists under the chain hash | Key lists. Tables differ between validators, and a list is verified on arrival, whoever sent it |
| Direction | Forwards, after fetching all chain steps; backwards from one trusted hash | Backwards. It needs no first pass, and an empty disk, an old backup, a damaged index and the scrub all become one case: a gap. Storage keeps the gaps, so a crash needs no further state |
| Trust in that hash | A checkpoint; `f + 1` equal replies | Replies. Links are authenticated, and peers can answer for any old slot |
| Entries that outlive one window | Fetch two windows; commit to each list's highest retention | The commitment, 8 bytes a slot. The second window then costs about 250 bytes a slot |
| Version 1 entries | `f + 1` equal digests of ranges; whole blocks | Blocks: over five times the bytes of a fixed prefix, but no digest that peers must compute over all of it |
| Serving blocks | Stored bytes; decoding them first | Decoding, so that the node and the simulator share one function. It costs about 2 ms a block (estimated) on a thread with low priority |
| Choice of peer | Region first; at random; lowest expected latency | Latency times open requests. A busy or slow peer loses requests without a timeout |

Runs of updates share their slot and retention on the wire: 36 bytes an id instead of 52 (calculated).

## Simulator

`simulate bench-sync`, at 15,000 transfers a second with CPU and 1 Gbit/s link costs, one run each. It does not model TCP slow start or disk reads.

| Case | Result |
|---|---|
| 100 validators; 24 of us-east return after 300 s, five with empty disks | At the tip in 13.5 s (22x real time), 1.00 copies; p99 655 ms before and 659 ms meanwhile |
| 16; ap-northeast returns after 120 s | 4.9 s (24x), 1.02 copies |
| 16; one empty disk in ap-northeast, window of 1,200 s | 644 MB of ids at 110 MB/s |
| The same, and its four nearest peers drop, delay or shorten half of their replies | 83 MB/s, 15 timeouts |
| The same with a window of 330 s | 176 MB at 43 MB/s, 17 timeouts |
| 16; one empty disk in us-east, window of 330 s; with four silent neighbours | 97 MB/s; 59 MB/s |

Finding the bad peers costs about 2 s at either size, and they are tried again after ten minutes. For ten validators cut off for 2 s (`simulate bench laggards`,
three seeds) the redesign changed nothing: 323 to 385 ms to the tip before, and 326 to 380 ms after.

## Processes on one machine

With the link proxy's delays, on 32 shared cores.

| Case | Load average | Result |
|---|---|---|
| `empty-disk`: 4 validators, 146 MB of ids | About 25 | At the tip 4.1 s after the restart. The ids took 3.2 s, 46 MB/s; three peers' budgets allow 96 |
| 7 validators, 146 MB of ids, no link limit, two runs | 17 to 22 | About 2.2 s, 66 MB/s with the ramp-up; 1.9 s of CPU; peak RSS 315 MB |
| `laggards`, 12 validators | About 35 | At the tip in 395 ms |
| `region-return`, 12 validators, 82 s behind, two runs | 17 to 24 | 0.99 copies. The empty disk: 21x. The intact ones: 11x and 14x |

The intact validators synced as fast as the empty one, but started 1.6 and 3.0 s later, because recovery looked up each transfer of the WAL with a read of its own.
With grouped lookups they start 0.3 and 0.5 s later. That run used a debug build at a load average of 44, and all three reached only 11x to 12x.

## What failed

- Readiness first required being within one window of the peers. With `window = 2` and long round trips, range sync follows the chain a constant six slots behind, and the
  validator never became ready. The bound is now 64 slots.
- In the simulator's small chains range sync usually won the race against state sync, and no random seed installed a state. A third of the seeds now set `max_replayed_slots = 0`.

## Why an empty disk reaches only a fraction of the link

The limit is the servers' CPU. A key list is 135 kB, but its server reads and decodes the whole 750 kB block, on one thread with a lower priority.

With 0.2.0, four validators and 167 MB of key lists, at a load average of about 60, the download took 12 s, which is 14 MB/s, with one timeout. One server's `history` thread ran for 2.7 s and waited 8.4 s for a core. That is
6.5 ms a list, or 21 MB/s for a whole core, below its budget of 32. The receiver's `network`, `consensus` and `repair` threads took 1.1 s each. So 60% of 1 Gbit/s needs 3.6 idle cores among the peers. Three or seven
peers on saturated machines lack them, and 99 have them; the run with 7% had seven, each of which also ran a tunnel and 38,000 transfers a second. That run was not repeated.
Listing a block's keys without its Merkle trees would save perhaps half (estimated), and was not built.

On machines, a server's thread supplied about 22 MB/s at 0.6 cores. Three peers gave 51% of the link, and seven gave 72% once the download had ramped up ([long-runs.md](long-runs.md#recovery)).

## Why a returning region was too slow

**The ledger thread.** On machines, a validator caught up at 62 slots a second, and its ledger thread ran 77% of the time. A block from range sync is published only after the archive's fsync,
so that thread executed eight blocks, then encoded, wrote and fsynced them, and only then got the next eight. In its profile, page faults, copies and checksums were about a third.
Since `ac212e1` the archive's thread commits while the next blocks execute. The same machine then reached 90 slots a second; that build also had jemalloc. Execution is now the limit.

**The last second.** In `simulate bench-sync --cpu-cost-factor 3 --outage-s 45`, the laggards were seven slots behind after 2.4 s and stayed there for another second. Range sync ended four slots before the statuses
of `f + 1` peers, which at 100 validators are another three or four slots old. The laggards had dropped those slots' messages as above their window, and fetched certificates, manifests and batches one after the other.
Since `e862fae` such a validator fetches them whole.

| At the tip, ms; the target is 3,000 | Seed 1 | 2 | 3 | Copies |
|---|---|---|---|---|
| `4effdef` | 3,510 | 3,510 | 3,510 | 0.98 |
| With that change alone | 2,990 | 2,880 | 2,890 | 1.01 |
| `a00193d`, which fetches items earlier | 3,440 | | | 0.98 |
| `17c9b56`, with both | 3,010 | | | 1.01 |

In the last row, 24 of 25 laggards arrive by 2.7 s. The model's execution alone takes 2.2 s. Why the last one is later was not isolated.

That change also made a test of state sync fail, by a different schedule. A status echoed the clock of the validator's previous process, the first round trip was taken as 10 s, and a chain hash query that lacked
one reply waited that long. Its retry now follows the current estimate, as the timeouts of downloads do.

## 6.5 times real time at 100 validators

In the [promise check](promise-check.md#100-machines-again) the last of 25 validators needed 10.9 s from 60 s behind. That run was not repeated, so its own limit is not identified. It also replayed a change of validators.

`simulate bench-sync --cpu-cost-factor 3`, with the link rate set in the code, one run each. No request timed out, and no run fetched more than 1.03 copies. The table has seconds until the tip.

| Validators | Outage, s | 1,000 Mbit/s | 500 | 300 | 200 |
|---|---|---|---|---|---|
| 4 | 60 | 2.7 | | 6.0 | |
| 31 | 20 | 1.1 | | 2.3 | |
| 31 | 60 | 2.6 | 3.4 | 5.7 | 8.9 |
| 31 | 300 | | | 26.7 | |
| 100 | 60 | 3.8 | | 6.2 | |

The chain has 24 Mbit/s, so 300 Mbit/s allow 12.5 times real time, and the long outage reaches 12.2. Neither the download window nor the servers' budgets limit it. The target needs 360 Mbit/s.

A local process, one of four validators and 60 s behind, needed 4.1 s in the only run in which it hardly waited for a core. Its recovery took 0.9 s and its first blocks came after 1.3 s.
It then executed 95 slots a second, with 2.4 s of CPU on the ledger thread. The runs on four and eight machines imply a fixed 3.0 to 3.6 s beside their slot rates, which alone limits 60 s to 10 or 11 times real time.

**Execution searched the index twice.** No prefetch precedes a synced block, and among 3,750 random ids one nearly always passes a filter. Execution then searched for all keys again, cached every result, and removed it at the insertion.
It now repeats only the keys that need a read.

| CPU time | Before | After |
|---|---|---|
| Lookup and insertion of one block, ms: means of 600 blocks, alternated in one process | 3.13, 2.98, 2.60 | 1.81, 1.83, 1.59 |
| The ledger thread in a catch-up, s | 1.98, 1.54, 0.97 | 1.49, 1.43, 1.29 |

The second row is inconclusive. At a load average of 86 to 142 the chains did not carry their load, and the catch-ups took 13.4, 8.4 and 12.7 s before, and 8.3, 9.0 and 13.0 s after.
The ledger thread also flushes the memtable in a catch-up, because the background task pauses for 0.5 s. Waking that task was not tried.

## Large blocks and the link's rate

### Roofline

A laggard that missed `T` seconds of a chain with `r` bytes a second, and receives at `R`, needs `T r / (R - r)`. All figures in this table are calculated.

| Target | Needs | Of the link | Each of 75 servers for 25 laggards | CPU for each transfer |
|---|---|---|---|---|
| `region-return`, 30 times real time | 93 MB/s | 79% of 118 MB/s, which allows 38 times | 31 MB/s | 4.3 us on two cores, and 2.1 on any one thread |
| `peak-region-outage`, 35 s in 20 s | 110 MB/s | 37% of 295 MB/s, which allows 5.5 s | 37 MB/s | 14 us on four cores, and 3.6 on one thread |
| `empty-disk` | 75 MB/s | 60% | 25 MB/s from each of three | 0.7 us an id on one thread |

So the servers' budget of 32 MB/s was at or below what both targets need, even with the farthest region serving. Fetching from several peers, skipping the transfers' signatures and overlapping the fsync existed already.

### Changes

| Change | Before | After | Method |
|---|---|---|---|
| The servers' budget is the chain's capacity, and at least 64 MB/s | 3,990 ms | 2,170 ms | `simulate bench-sync --cpu-cost-factor 3 --outage-s 45`, seed 1. The run after it also had the windows in bytes, which do not bind there, and two minutes of others' commits |
| A block for range sync is served as stored | 903 ms | 415, 416 ms | The servers' `history` threads, for about 800 MB |
| The sync lane's memory holds 12 full blocks instead of 6 MiB | 1,412 ms | None | The laggard's `network-spill` thread. Every block above 6 MiB had gone through a file, one at a time |
| The three together | 7.85 s | 5.24, 4.71 s | From the end of the restart to 64 slots behind. Old was run once, between the two |
| Permanent records are loaded into the index on a second thread | 983 ms | 582 and 373 ms | The busiest threads for 99 MB, one run each. The time fell from 2.63 to 2.42 s, which is within the noise |

The real runs had four validators on 16 shared cores without AVX-512, at load averages of 70 to 105, the link proxy's delays and no violation. One binary had temporary switches for the old paths.
The middle rows are 20,000 bundled transfers of 2,000 bytes a second, and a validator in ap-northeast that was down for 15 s. It received about 160 MB/s, where the proxy's 4 MiB in flight on each of three links allow 184 (calculated).
With 60,000 transfers of 400 bytes the cores did not carry the load itself, so those runs say nothing: 4.2 s against 5.9 s.

Windows are now limited in bytes too, since a piece is at least one slot: 56 key lists of a 64 MB block would have been 0.9 GB. Range sync requests at least 12 blocks, and a timeout grows with the expected reply.

| Result | Figure | Method |
|---|---|---|
| `region-return`, simulated | 7.75 s, or 38 times real time, at the link's rate; 9.66 s, or 31 times, with a CPU factor of 2. 1.00 copies, p99 +1% | `bench-sync --validators 31 --wiped-count 2`, 300 s behind, one seed |
| The same on processes, 60 s behind | 14.5 times before; 23.5 and 12.9 after, with a restart of 0.3 s | Four validators and their load on four or eight shared cores. It includes the faster decoding and execution of the same period |
| `peak-region-outage`, simulated | 5.65 s, 0.99 copies, no higher p99 | `bench-sync --validators 16 --outage-s 35 --rate 100000 --transfer-bytes 400 --bundles --max-block-bytes 32000000 --link-mbit-s 2500 --wiped-count 0`, one seed |
| The same on processes, frozen for 15 s | 2.8 s, 0.78 copies, at most 986 MB, no violation | Four validators at 100,000 transfers of 400 bytes a second, on 20 shared cores, one run. By proportion 35 s take 6.6 s |
| `empty-disk` | 93 and 75 MB/s once started, or 74% and 60% of 1 Gbit/s; 46 and 42 MB/s over all 99 MB | Four processes, two runs. The first records were stored 0.7 and 0.5 s after the state, and the rate took 0.5 s more to build up |

Before the second run of `empty-disk`, the ledger thread began to report the gaps with the installed state. The rest of that start is round trips: a peer gets one request at first, and these three were 64 to 120 ms away.
So the target is missed at this size, and met only by a download of several hundred MB (calculated). More requests at first were not tried, since each silent peer would hold more pieces for a timeout.

**The simulator flattered every catch-up.** One wake-up ran all queued ledger tasks, so synced blocks overtook their modelled execution. A lag that fell faster than that cost allows showed it.
The results just above are from the corrected model. The first row of the changes is not: its case now takes 2,860 ms, in which the lag falls at exactly the modelled rate of execution, and so misses the new target of 1,500 ms.
With a CPU factor of 3, no download reaches 30 times real time. The case's rise from 3,060 to 3,930 ms with protocol version 4 happened while the servers' budget was its limit. Which commit moved it was not bisected.

### Tried and dropped: a deeper queue for the ledger

On processes no thread was saturated: 60 s of the reference load took about 2.8 s of CPU, of which the ledger thread had 1.1 and decoding 0.6. The core hands the ledger eight blocks, and a synced one counts until its fsync, so the ledger can idle through commits.
A trial allowed up to 32 blocks of the same total size while far behind.

| Seconds from the restart to 64 slots behind | Pair 1 | 2 | 3 |
|---|---|---|---|
| Eight blocks | 3.76 | 3.67 | 3.22 |
| Up to 32 | 3.09 | 3.98 | 2.73 |

That is inconclusive. The four cores were shared, at load averages of 100 to 235, and a thread waited up to 2 s for one. Three more runs on other cores waited over 5 s, and took 7.6 s with eight blocks and 9.3 and 7.4 s with 32.
All these runs reached 6 to 21 times real time. A deeper queue was [built later](#small-blocks-and-the-start-of-a-download).

### Not built: blocks in parts

Parts of 1 MB, each checked against the manifest, would let one block come from several peers, and bound every message. But the archive stores no batch digests and checksums a record as a whole, so each server would read, and the first hash, the whole block.
Peers of release 0.4.0 need whole blocks anyway. Twelve blocks from twelve peers fill the link as well. What remains is the delay of one block: 10 MB take about four round trips.

### Laggards after a cut of 2 s

The link proxy acknowledges packets itself, so the runs below sent the peers' packets through a TUN device, with the reference delays: ten validators, 3,000 transfers a second, one of them cut off, no violation.

| Cut | The base commit | [Frequent retransmissions](network-reconnection.md#retransmitting-every-third-of-a-second) | And no stale allowance |
|---|---|---|---|
| 1.7 s | 866 ms | 505, 1,287 ms | 291 ms |
| 2.0 s | 1,742 ms | | 362 ms |
| 2.4 s | 1,315 ms | | 402 ms |

**The first guess, that TCP's timer was the only cause, was wrong.** With it removed, a packet trace showed every link back after 0.3 s, and the laggard still waiting. The statuses that had queued raised its allowance (D6) to 1 s for one round trip.
A fetch that began then kept that wait, although the peers had finalized its slot. First requests now follow a lower allowance and the peers' finalized slot.
`simulate bench laggards` never showed this, because it closes the links. With `--freeze --validators 10 --rate 3000`, three seeds went from 1,078, 1,080 and 1,017 ms to 132, 149 and 223.

An earlier version of the script could miss the start or the end of the cut, and its runs are left out. In one of them, on the base commit, the laggard never returned and the check reported one violation. Its report was not kept; a cut that the script never ended is the likely cause.

### Downloads share their timeouts

Each download ranked the peers by itself, so state sync, the ids and range sync each waited for the same silent neighbours. `f_peers_that_stall_or_lie_do_not_prevent_recovery` then took 6,120 ms against its limit of 6,000, once other changes had moved its schedule.

### Two tests that depended on a schedule

- `caps_and_refused_ids_survive_a_state_sync` requires two installed states, and got fewer, probably because range sync replayed its short chain first. The laggard's links now have the 100 ms of the other tests of state sync.
- `forged_history_is_rejected_if_the_first_source_is_random` required two rejected forgeries in each of twelve recoveries, although a random source need not be the forger. After unrelated changes they had 4, 2, 7, 3, 6, 3, 3, 4, 3, 1, 3 and 5, with no timeout, and all twelve were correct.
  It now continues until twelve recoveries have had two, for at most 16. We first blamed the deeper queue above, but it failed without that too.

## A frozen region at the peak

On 100 machines, a region that had been frozen for 20 s at 100,000 transfers a second needed 22.5 s to return. It executed nothing for 5 s, and then 9 or 10 slots a second.
Each of its validators sent about 90,000 requests for single batches, and asked every validator of the farthest region for a block once.

| Cause | Change | Its test in `catch_up.rs`, without the change |
|---|---|---|
| The queued certificates of the outage started a fetch of every batch, although range sync brought the same blocks | No item is requested for a slot that range sync fetches | 371 requests |
| A laggard verified the signatures of batches that a quorum had already accepted | A certified block needs no check, and a laggard pauses its verification (R13) | It passes with the pause disabled, so no test shows that the pause is needed beside the first rule |
| Requests on a link that was reset, or that later replies had overtaken, waited for their timeout | They are repeated at once | Both fail |
| The window counted every block as full | It counts the bytes received | 2,650 ms against 1,350 |
| An unused peer had the best expected latency | A distant peer is not tried only because it is unused | No test of its own |

`peak-region-outage` on processes, without link-time optimization, one run each on a busy machine, and no violation:

| | At the tip, before | After | Batch requests, before | After | p99 meanwhile in ms, before | After |
|---|---|---|---|---|---|---|
| 4 validators with three cores each, frozen for 16 s | 4.2 s | 4.0 s | 14,652 | 1,857 | 804 | 1,115 |
| 7 validators, frozen for 18 s | 8.3 s | 11.3 s | 76,051 | 3,638 | 1,721 | 7,985 |

**So these runs show fewer requests, and no faster return.** In the first, the laggard's CPU was the limit, at about 25 blocks a second. In the second, all validators slowed down, probably on their shared disk; that was not isolated.
The repeat on 100 machines failed to start, so the effect there is not measured.

**The first rule for the pause was a mistake.** It began two slots behind `f + 1` peers, on the argument that a chain which lacks the vote waits and so ends the lag. But that holds for up to two thirds of the validators at once.
In `peak-burst` on 100 machines over half were paused, prepare votes took 1 to 3.6 s, and views timed out, which fed a [collapse](time-breakdown.md). The tests had only one slow validator. The pause now needs a quorum that is ahead.

## Small blocks and the start of a download

- The ledger's queue grows for small blocks, to 14 MB and at most half the window. The index's background task is woken for a flush, which the ledger thread used to do.
- A new peer gets two requests instead of one, and a piece does not wait for a peer that has not replied yet.
- These changes moved the schedule of `a_laggard_publishes_the_checkpoint_of_an_ended_quorum_in_a_halt`, which then failed on requests that had backed off. A peer's `StateRequest` now repeats them. The test is unchanged.

Four processes behind links of 1 Gbit/s, with no violation. Both columns of `region-return` have the changes of the previous section.

| Case | Before | After | Target |
|---|---|---|---|
| `region-return`: 300 slots of 100 ms behind, 3,750 transfers each. From the restart to the tip | 4.38 s | 3.94, 3.92 s | |
| The others' p99 meanwhile | 542 ms | 2,850 ms in a run whose chain was disturbed, and 526 | |
| `empty-disk`: about 185 MB of ids (calculated). From the state to the last id, one run each | 2.60 s | 2.55 s, or 58% of the link | 60% |

With slots of 250 ms, the first row is 19 times real time. Between its start and the tip the download ran at 110 to 115 slots a second, which is 27 or 28 times, and 75 to 78% of the link with the live traffic. **These runs miss the target of 30,** and `empty-disk` did not gain.
The ledger thread used 0.3 to 0.7 cores, with a flat profile. Three peers with six requests each are the probable limit.
With seven validators, one run of a later build fetched 311 slots in 2.40 s, or 32 times real time, and was at the tip 3.16 s after the restart, which is 24 times. The others' p99 was 441 ms. The scenario's own outage of 300 s was not run.

## The return of a region at the peak

On 100 machines a region needed 12.3 s after a freeze of 20 s, and the run's slowest transfer came 6 s after its return. No slot was slow then: 1 to 2% of two seconds' transfers became final at one instant, when the first validators had reached the tip.
The guess was that banks had returned to one that was still behind. The run's records were not kept, so that is not proved, and a stalled machine elsewhere leaves the same pattern.

| Change | Why | Its own evidence |
|---|---|---|
| A validator reports `catching-up` to its banks, from 2 s behind a quorum until 2 s at the tip | Clients compared only slots, so one that touched the tip looked healthy | A simulator test. On the machines all 25 reported it once |
| A commit writes its pieces without joining them | It copied each batch three times, into up to 64 MB of new pages, under the lock that the WAL needs | Not measured alone |
| A window of 8 full blocks of 32 MB instead of 12 | [Memory](memory.md#the-budgets-with-blocks-of-32-mb) | Not measured alone |
| Sync replies go to files before live messages do | Replies to slow laggards could take all send memory | A test, which fails without it. It was not seen in a run |

| 100 machines, one run each, on different machines and with other changes | Before, frozen for 20 s | After, frozen for 30 s |
|---|---|---|
| The slowest transfer after the return, ms | 2,112 | 1,477 |
| The highest p99 of 250 ms after it; the p99 during the catch-up | 1,790; 983 | 942; 800 |
| The last validator is at the tip, s | 12.3 | 18.9 |

| The returning machines of the second run, by the cores that their hosts took meanwhile | Count | Seconds behind a quorum |
|---|---|---|
| Under 1 | 17 | 6.4 to 9.4 |
| 1 to 1.9 | 6 | 10.3 to 12.1 |
| 2.6 and 2.7 | 2 | 18.2 and 18.6 |

**The target, 20 s after 35, is missed by proportion on the last two, and was not run.** One quiet machine wrote 250 to 350 MB/s in its catch-up, and its link carries 312. Its ledger thread took 30 to 50 ms a block, and it kept four of six cores busy, the tunnels included.
So the link, the ledger thread and the cores are all near their limits there, and the starved machines are limited by CPU time. A local profile is flat: hashing is the largest part, at about a tenth.

Four local validators with three cores each, one frozen for 15 s, alternately, at load averages of 90 and more: 3.8 and 3.5 s to the tip before, and 2.9 and 3.5 after. The laggard's largest resident memory was 1,247 and 1,040 MiB, and then 853 and 907.

The simulator's `bench region-return --freeze` at the peak halves the chain's goodput for two seconds, which the machines did not. It charges a whole reply to the core that also handles votes, whereas a real link sends 128 KiB in a turn.

### Small blocks and empty disks: still missed

Four validators with three cores each, on a machine at load averages of 80 to 95, with no violation. The restart is included in the first row, which has 306 to 348 slots of 750 kB in bundles.
A first pair with single signatures gave 15 for both builds, on a chain that could not carry its load.

| | Six requests a peer | Up to twelve (kept) | And one block at a time while a state is expected (dropped) |
|---|---|---|---|
| `region-return`: multiple of real time with slots of 250 ms; the target is 30 | 20 | 19, 17 | |
| `empty-disk`: seconds from the state to the last of about 185 MB of ids; the target is 2.5 | 3.7, 3.8 | 3.0, 5.7, 3.3 | 2.9 |

- **The guess that three peers with six requests limit `region-return` was wrong.** The ledger thread ran or waited for a core for 50 to 98% of the time, at about 110 slots a second. A block below 3 MiB is executed by that one thread.
  Workers for small blocks would add a fifth to its CPU time, and the catch-up already takes 1.6 of the reference setting's two cores. They were not tried.
- The run of 5.7 s shared its disk with the eviction benchmark. In the others the thread that loads the index ran 40 to 75% of the time, with two of the three cores busy.
- An empty disk first requests a window of old blocks, which the state makes obsolete: 56 requests in the simulator. Holding that to one at a time gained nothing beyond the noise.
  It also moved the schedule of `a_second_disk_replacement_is_urgent_until_a_quorum_holds_the_chain`, whose restoration pauses after each piece and then exceeded its 180 s.
  Resuming such a restoration with the same download, and so with its request size, passed that step and failed the test's last one, which was not traced. Both changes were dropped, and the test is unchanged.

`bench-sync --cpu-cost-factor 3 --outage-s 45` went from 2,750 to 3,250 ms in the same period, and takes 3,130 with six requests a peer; one seed each. Its download is about as fast as before, and the last three slots take longer. The commit was not found.
