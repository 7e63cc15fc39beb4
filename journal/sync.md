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
