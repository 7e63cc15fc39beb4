# 200, 400 and 1,000 validators

## Simulator

`simulate bench healthy --validators N --duration-s 10 --drain-timeout-s 3`, at 15,000 transfers a second, with a CPU factor of 1 and 1 Gbit/s. One run each, before the failure detector existed. The simulator's sets now hold 448 validators instead of 128.

| Validators | p50, ms | p99, ms | Target | Slots on the fast path | Messages a second | Cores a validator | The run's CPU and memory |
|---|---|---|---|---|---|---|---|
| 200 | 392 | 561 | 600 | All 65 | 218,000 | 0.14 | 199 s, 2.7 GB |
| 400 | 452 | 618 | 700 | All 65 | 433,000 | 0.16 | 605 s, 5.8 GB |

Messages grow linearly only because 200 banks leave at most 200 origins with a batch. With a bank on every validator, batch deliveries grow with the square.
These are the mild costs: real machines matched a factor of 3 and 300 Mbit/s.

With the failure detector and unverified proposals, one run each of 3 to 5 s. Regions are not ranked at these sizes, since `f` exceeds the window. In ms:

| Run | 200 | 400 |
|---|---|---|
| `healthy`: p50/p99 | 390/561 | 448/608 |
| The same once the simulator kept the order of recipients, and a region's collectors wrote from opposite ends | 389/559 | 435/594 |
| `region-outage`: settled p99; maximum | 699; 856 | Not run |
| `reconfiguration --rate 1500`, 28 s with a key generation: p99; stall | 746; 554 | 4,611; 16,535: [KB451](bugs/kb451-change-of-400-validators.md) |

The proposal leaves about 20 ms late at 200 and 45 at 400. Twice as many shared relays halved the standbys' forwards at 200 and gained no time, and direct copies from 1 kB on gained 3 ms. Both were dropped.

## Processes

200 validators on 16 shared cores, with slots of 2 s so that they fit: `delmora bench` at 300 transfers a second for 90 s, with a window of 4 and four validators replaced at 2 s. No promise was violated.
The validators used 13.4 cores and at most 104 MB each, so the machine was saturated and the latency, 2.5 s at the median, says nothing about the target.
The new set was in force after 82 s. Just before that the chain stalled for 14.8 s, probably while all 200 computed the new key in one block's execution; that would be about 1 s of each validator's CPU.
A first run of 60 s ended before its change was in force, which the bench reports as a violation. Its logs show the change 35 s later. 400 processes were not run: they need about 45 GB.

## Signatures in certificates

A validator checks about 168 signatures of certificates and 110 envelopes a slot, which is 1.5 ms with AVX-512 and 6 ms without (calculated). None was removed.
The prepare certificate justifies a commit vote, the commit certificate is the finality, and a relay must check an envelope before it forwards a batch. Only aggregate signatures, step 3 below, shrink them.

## The plan for 1,000

The median rose by 60 ms from 200 to 400. By calculation that is the serial sending of certificates and proposals, both of which grow with the square. In this order:

| Step | Today at 1,000 (calculated) | Change | Then |
|---|---|---|---|
| 1. Collectors by size | Each of eight receives 1,000 votes a round, and sends three certificates of 43 kB to 250 peers: 260 ms | One pair for each 64 validators of a region | 65 ms; each validator sends 32 votes instead of 8 |
| 2. Relayed proposals | Up to 32 kB to 999 peers: 256 ms | Send it through the batch relays, and name batches by origin and sequence number | Under 10 ms, and one regional hop |
| 3. Aggregate certificates | 43 kB, also in every receipt, and 667 signatures to verify | BLS votes with a bitmap, in a new protocol version | 220 bytes and 1.3 ms. It makes step 1 unnecessary, and changes every client |
| 4. Fewer origins a slot | Up to a million batch deliveries a slot; an equal share of the credit is 12 kB, under one batch | Relays forward one group a slot, and the credit follows demand | Deliveries by relays, not by origins |
| 5. Key generation | A dealing of 64 kB just fits a batch. The state holds up to 98 MB, and a review checks 334,000 points | A sampled committee of about 100 deals, and the state keeps only the hashes of dealings | 6 MB on the chain |
| 6. Links | 3,000 sockets, statuses every 20 s, and 88 KiB a link beyond the budgets | Open the sync lane on demand, and count links in the memory budget | 2,000 sockets |

Steps 1 and 2 need no change of what is signed, and should be measured at 400 on processes first. A status period of 20 s also delays a laggard's knowledge of the tip, unless it probes.
