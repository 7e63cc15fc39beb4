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
