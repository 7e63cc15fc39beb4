# Checking the targets in the simulator

## Problem

The simulator's latency tests ran 13 or 22 validators at a tenth or a fifth of the load, and passed. At 100 validators a halt of 30 s
never cleared, and the worst attack had no test. Several limits had also been raised to the figure of the day, because a failing test
left only two choices: fix the product at once, or move the limit.

## Options

| Option | Result |
|---|---|
| Quick tests with the targets as limits | They fail until every target is met, which is how the limits came to move |
| `#[ignore]` on the missed ones | Nothing notices when a miss gets worse, or is met and lost again |
| A recorded figure for every case | Every change of timing rewrites the whole file, and the targets disappear among the figures |
| **The targets as limits, and a file of the misses** | Chosen. A met target is required exactly, and a miss may be 30% worse than its record |

Two runs that differ only in timing differ by about 15%, so the margin is twice that. A target that is met narrowly can be lost by such
a change. The file's diff then shows it, which is intended.

## Cost

A profile of `healthy` at 100 validators is flat, and led by the core's hash tables of transfer bodies (26%), which miss the cache
because 100 replicas share one core. Huge pages for the allocator took a run from 93 to 82 s of CPU. On a loaded machine the longest case
at 100 validators, `repeated-halts`, took 516 s. `saturation` and `expiring-backlog` of release 0.2.0 had not ended after 19 minutes, so the
tier runs them at 16 validators, where they take 246 and 150 s.

`bench-sync` at 300 Mbit/s reached 9.5 times real time. That link carries only 12.5 times the load, so the case keeps 1 Gbit/s.

## The model of the API

Admission ran on the background core in one FIFO queue with jobs and execution, so one burst of 90,000 transfers stalled its validator
for 1.8 s. In the product, admission has a lower priority. The model now runs jobs first, and shares the rest between small and large requests.
It also uses the API's own `Quota`, which refuses before the cost of verification. It lacks the refusal after 2 s in the queue for a signature check.

## The loosened tests

| Test | What was found | Now |
|---|---|---|
| State sync from a lying neighbour | It repeated wipes until 8 states were installed. In about one wipe of 20, range sync replayed the chain first: the chain hash query went to a peer that was not connected yet. A chain four times as long did not help, and a pause until all links were up failed once a state needed a quorum | 12 wipes over links of 100 ms, each with exactly one installed state and at least two rejected replies. It held for 12 of 12 seeds |
| Recovery time against the chain's age | One recovery takes 150 to 330 ms at any age, so one pair cannot show a factor of 1.5 | The mean and the maximum of 8 old recoveries against 16 on chains that do not age |
| Mutations of the deduplication window | `IgnoreUuidTime` was detected in 6 of 8 runs. With six absence claims in each attack, two mutations were detected in 15 of 16 and the others in all | Each of two runs must detect every mutation, within twice the length. One still missed `IgnoreUuidTime`, so every UUIDv7 is now also signed without an expiry. The unmutated runs keep their length: at twice that, the audit of absences took over 7 minutes |
| A seed in which retired validators forged a checkpoint | Nothing showed that it still reached that branch | A mock and a schedule. With the fix removed, it violates `ExactlyOnce` |
| Floods of real validators | Three slots in 120 s passed | The chain must be within four slots of its schedule during the flood |
| `BoundedState` | Every 257th step under load, and no bound on the pool | Every step, with the pool. A run at 31 validators took 10.8 instead of 8.3 s |
