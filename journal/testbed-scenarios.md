# Long scenarios, memory limits and separate machines

## Problem

Six realistic workloads failed on 100 machines while the built-in scenarios passed. Those lasted under a minute, used time-ordered ids and had the whole machine's page cache, and
their banks knew every validator and never resent. On separate machines, an observer or audit that was stopped too early produced violations that could not be told from real ones.

## A memory limit that includes the page cache

| Option | Result |
|---|---|
| A cgroup for each validator | Not built. It is exact, but needs privileges or delegation, differs between versions 1 and 2, and takes the process out of the group that a job runner pauses or kills |
| `RLIMIT_AS` | Not built: it counts address space and no page cache |
| Drop the data directory's whole cache periodically | Not built: it is stricter than any real limit |
| Count cached pages with `cachestat`, and evict the excess with `posix_fadvise` | Chosen. Resident memory is checked by the kernel's high-water mark, so no peak is missed |

The cache can exceed the limit for 250 ms, eviction is random instead of by recency, and socket buffers are not counted.

## When observers stop

Stopping them by signal depends on the order of commands on many machines. Stopping them when blocks become empty is wrong if a client is about to retry. Instead, the load records nothing after
its drain timeout, and `testbed run` computes the same instant and waits for a block stamped after it. Every run pays the whole drain timeout for that.

## Lost transfers

An unfinished transfer is no violation while the chain has a backlog. The checker reports one only if its bank retried through 8 s of empty blocks after the last heal, before its deadline.

## Slow validators

`uneven` and `saturation` need a validator on which a computation takes several times as long, without privileges. The first two options were judged, not measured.

| Option | Verdict |
|---|---|
| A cgroup's `cpu.max`, or fewer cores | A validator that uses 0.3 cores is not slowed by a limit above that, and cgroups need a delegation |
| Busy loops on the same cores | The scheduler prefers a thread that has slept, and the loops would take the cores of the other validators |
| SIGSTOP and SIGCONT, with 2 ms of running time | Chosen. It also delays timers and messages by up to one stop, and does not slow the kernel |

The factor is no model of throughput. On a shared machine without an idle core, four validators at factor 8 fell behind at about 600 transfers a second,
far below the estimate in `saturation.toml`, which has not been calibrated on separate machines.

## Lists of runs on real machines

Machines idled between runs, and a partition from outside took up to 2 s to apply. `scripts/run-schedule.sh` has every machine follow one timetable and drop packets itself, with nftables at the receiver.
A late machine skips a run instead of shifting the timetable, because machines that disagreed on a shift would lose every run.
The first version put the genesis 2 s before the load, so the 10,000 banks of `many-banks` could not connect in time. It is now 3 s after a run begins.
