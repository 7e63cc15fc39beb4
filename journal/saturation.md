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
