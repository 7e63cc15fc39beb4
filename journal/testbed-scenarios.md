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
| SIGSTOP and SIGCONT, with 2 ms of running time | Chosen at first, as `slowdown`. It also delays timers and messages by up to one stop, and does not slow the kernel |

The factor is no model of throughput. On a shared machine without an idle core, four validators at factor 8 fell behind at about 600 transfers a second,
far below the estimate in `saturation.toml`, which has not been calibrated on separate machines.

### `cpu_percent` replaces `slowdown`

`slowdown` stopped the process by the wall clock, after every 2 ms, on any number of cores. A stop wakes every thread, so a validator spent about 0.1 of 0.45 cores in threads without work, and 0.45 is not the quarter of a core that `saturation` states.

| Option (all but the last judged, not measured) | Verdict |
|---|---|
| `cpu.max` | Exact, but an ordinary user has it only with a delegated controller, which containers lack |
| Affinity alone, with four validators on one core | Real, but impossible with one validator on a machine, and an idle validator gives its share away |
| Affinity, and busy threads on the same cores | The scheduler is fair to threads: `k` runnable ones get `k / (k + 7)`, which is no bound. `SCHED_IDLE` would give one, but erases the validator's own priorities |
| Affinity to two cores, and a quota of metered CPU time | Chosen |

The quota (`network/cpu_quota.rs`) reads the process's CPU clock. Once that has advanced by 10 ms, it suspends the process for `min(CPU time, elapsed time) x (100 / P - 1)`. The suspension is still SIGSTOP, the only one without privileges, but it follows use: at most 25 a second at 12.5%, against 62, and none while idle.

Why it is as strict, with `K = 100 / P`:

| | `slowdown = K` | `cpu_percent = P` |
|---|---|---|
| One busy thread | `1 / K` of a core | The same |
| All threads | `1 / K` of each core of the machine | `1 / K` of two cores: the same on a reference machine, and less on any larger one |
| Kernel time in the process's threads | Counted | Counted |
| The longest suspension, `K` = 3 and 8 | 4 and 14 ms | 20 and 70 ms, or more after a late poll. A control group's default period gives 67 and 88 |
| A message to an idle validator | Waited for the current stop, 1.3 and 6 ms on average | Waits only after 10 ms of work. This is the one milder case |
| Time in which others occupy its cores | Lost from its share | Not charged |

Rates, surges, durations and targets are unchanged. `bench saturation --validators 4 --rate 1500 --duration 50 --seed 1` on four shared cores without AVX-512, one run each, with each thread's `schedstat` over 10 s of the surges:

| | `slowdown = 8` | `cpu_percent = 12.5` |
|---|---|---|
| A validator's CPU, ms a second | 120 | 118 |
| Each thread without work, such as `attester` | 0.4 to 0.5 | 0.1 |
| Goodput in the four surges | 1,412, 1,990, 291, 130 | 1,662, 1,422, 686, 322 |
| Small banks' p99, s | 16 to 30 | 8 to 17 |

Both show the collapse that the scenario exists to find. To check the limit, run either scenario and compare `cpu.max_cores` with `2 P / 100`.

## Slow disks

`slow-disks` needs a slow `fsync` from a given time on, also in an earlier release's binary. A setting in the validator would not reach that binary, `LD_PRELOAD` needs a compiler at run time, and a device mapper or FUSE needs privileges.
A seccomp filter passes only `fsync` and `fdatasync` to a thread of the testbed, which lets each continue after the delay. Writes are not slowed, and concurrent syncs wait side by side, as on a network volume.

## Lists of runs on real machines

Machines idled between runs, and a partition from outside took up to 2 s to apply. `scripts/run-schedule.sh` has every machine follow one timetable and drop packets itself, with nftables at the receiver.
A late machine skips a run instead of shifting the timetable, because machines that disagreed on a shift would lose every run.
The first version put the genesis 2 s before the load, so the 10,000 banks of `many-banks` could not connect in time. It is now 3 s after a run begins.
