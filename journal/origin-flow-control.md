# Flow control at the origins

This is the design of release 0.2.0. [bounded-pipeline.md](bounded-pipeline.md) replaces it.

## Problem

The promise check on 100 one-core machines broke no promise, but after its first halt the chain never regained its speed. Stalls of 27 to 148 s followed, also with all validators up.
A validator's pool reached 539 MB, its WAL 2.5 GB and its memory 1.3 GB. No benchmark had shown this, because the longest halt in them is 10 s.

Two causes fed each other:

1. The only limit on an origin was its quota of 12 MB, so 100 origins with a backlog sent 1.2 GB (calculated) for a window that holds 128 MB. Everyone received, verified and logged all of it. Views
   timed out behind that work, slots fell to coin views, and batches expired and were sent again.
2. Any proposer could take a batch that was 16 slots overdue, oldest first. That rule had been added against starvation. With a backlog, all 64 concurrent slots took the same batches.

## Options

| Option | Result |
|---|---|
| A fixed share for each origin | Not built: a hundredth of the capacity is far too little for the largest bank. |
| Stop sealing when the pool's total exceeds a limit | Not built: one Byzantine origin could fill it. |
| Count at most the own usage of every other origin against that limit (chosen) | Max-min fair, with no new message. An origin with nothing outstanding can always seal. |
| Slow start after a restart or after reaching the share (chosen) | The pool shows other origins' batches only after a delay, in which each could send 2 MB a slot. |
| An overdue batch belongs to one slot in each window (chosen) | Still no starvation, and concurrent slots take different ones. |

The same fault schedule and machines, one run each. The changes were not measured separately.

| | Before | After |
|---|---|---|
| Slots finalized when the last fault began | 812 | 1,323 |
| Largest pool seen at one validator, MB | 539 | 136 |
| Largest WAL seen there, MB | 2,525 | 291 |
| Longest stall while a quorum was up, s | 148 | 29 |
| Transfers applied, and skipped as duplicates, millions | 4.5 and 3.6 | 5.1 and 2.8 |

The pool and WAL figures before the change come from after the final restart, and those after it from before the final power loss. Just after that restart the earlier run had 423 MB
in its pool and 1,091 MiB of WAL files. Its record also shows a stall of 396 s, which spans a time when the recorder was stopped.

## What remains

- One core is saturated by a window of coin views, so stalls of 8 to 29 s still occur with 33 validators faulty and a backlog.
- A third of the block space still went to duplicates. Banks that fail over and origins that restart both submit again what is already sealed elsewhere. That cause is inferred, not measured.
- Slow start does not apply to an origin that was never limited, so bulk files at all origins in the same 100 ms could still send 2 MB each.
