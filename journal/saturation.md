# Throughput past CPU saturation

## Problem

`delmora bench healthy --validators 40 --duration 15` saturates an 8-core machine. Version 1 finalized 11,800 to 16,200 transfers a second in five runs, with UUIDv7 ids.
Version 2 finalized 6,400, 10,200 and 14,700, with random ids. It keeps most slots on the fast path, but needs more CPU time, and banks then resubmit up to 72% of their transfers.

No single function explains the cost. With 28 validators, verification takes 24% of the machine, the network threads 17%, the ledger 9%, consensus 8% (`CopyIndex` 2%), admission 5% and index prefetch 1.5%.

## Options

| Option | Result |
|---|---|
| Verification at normal priority instead of nice 10 | Rejected, as within the noise. 34 validators: 7,400 and 13,400 against 10,400 and 10,500. 40 validators: 8,200 and 10,300 against 7,200 and 8,600. |
| Saturated origins share two blocks, instead of four plus 3/8 of the overdue slots | Rejected. In the simulator (`healthy --validators 10 --cpu-cost-factor 24`, three seeds) goodput rose from 16-23% of capacity to 29-34%. But `overload` fell from 94-97% to 81-83%, and real processes gained nothing: 7,900 to 9,900. |
| Fetches under saturation do not count against an origin (D11) | Kept, since honest origins could otherwise be limited to an eighth of a block. Not measured by itself. |

Throughput past saturation therefore still falls. A limit that shrinks only while blocks are not full is untried.

## Where small banks wait

`simulate bench saturation --machine-costs --validators 16` on the bounded pipeline had a p99 of 11.6 s for small banks. Each request was traced from its sending through its admission to its receipt.

| Stage | At ten times the load |
|---|---|
| Admission | A median of 1.1 to 1.6 s. The simulator's jobs preempt admission, where real threads have equal priority |
| From admission to the receipt | A median of 2.6 to 3.0 s, and up to 13 s at the origins of the largest banks |

Verification ranked a batch by its origin's pooled bytes, bulk ones included. A saturated proposer therefore did not reach the small banks' batches of a large origin: those for slots 72 to 80 were all decided in slot 94.

| Variant, one run each | Small banks' p99, ms |
|---|---|
| Admission shared by bank instead of by request size | 12,502 |
| That, and batches that are not bulk verified by their target | 6,150 |
| Both, and a bulk threshold of 1/32 of a block | 5,462 |
| Both, and small banks admitted without any wait | 8,558 |
| Only the order of verification | 6,465 |
| That, and banks with over 200 kB open neither test standbys nor leave a stalled validator | 6,555 |

So neither admission nor failover causes the miss, and the simulator's admission model is unchanged. The surges' goodput ranged from 81 to 94% of its peak over these variants, without a pattern.
