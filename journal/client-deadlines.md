# A client's backlog that outlasts its deadlines

## Problem

In `expiring-backlog` on 100 machines, transfers expired until 41 s after the surge, although blocks had space. Ten local validators gave the same 41 s, and a trace of each response showed the cause.
The client sent in submission order. Once its queue was 10 s long, every request held only expired transfers: the largest bank finalized nothing for 46 s, and obtained 3,000 to 40,000 expiry proofs a second.

The other suspect, a penalty of that bank's origins (D11), was wrong: the traced validator penalized none. The simulator had hidden the problem, since its API answers `expired` without an attestation.

## Options

| Option | Last expiry after the surge, one run each |
|---|---|
| Submission order | 41 s; 65 s on a contended machine |
| Drop a transfer that has waited too long | Not built: a single transfer would expire after an outage shorter than its deadline |
| Three lanes: timely, late and expired | 11.9 s. The pause between requests starved the two later lanes |
| The same, with a pause only when no lane can send (chosen) | 9.6 s |

The last two runs also had changes to the core's classes, which were not measured apart. [docs/performance.md](../docs/performance.md#changes-in-031) has the final runs.

A transfer is late after a quarter of its lifetime, because a validator admits one whose expected wait is up to half of the rest, and actual waits were up to twice the expected ones. No other fraction was measured.
A validator that keeps the client's window small can delay late transfers until the timely ones cause a failover; that is from reading the code.

## Two more changes to the backlog

- Overloaded banks sent 35 to 42 requests a second with 7 to 9 transfers each, probably because each response released only its own size. A full window now opens in steps of an eighth. Its gain was not measured alone.
- A backlog at a validator that was left as slow earned no refund, even after that validator stopped finalizing. It now does after 3 s. With the pool's longer memory of finalized batches, the unfinished transfers of `repeat-flooder`'s seed 5 fell from 2,838 to 0.
