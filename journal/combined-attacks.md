# Combined attacks on latency

## Problem

Each Byzantine mock alone left the p99 under 1.5 s, but combinations reached 4 to 9 s. Most share one mechanism. `abstainer,premature-timeouts` makes every honest vote necessary, and lets one honest timeout end a view.
An honest leader that fails then becomes a suspect and evicts an attacker from the list of `f`. A slot whose four leaders are all suspects goes to coin views, which take 1 to 3 s without `f` proposers.

All figures are from `simulate bench healthy`, one run each, in ms. "p99" covers transfers from 10 s after the start. Runs are chaotic, so differences under about 10% mean little.

## Unavailable blocks with abstention

100 validators, `--duration-s 34 --placement random --seed 2 --misbehaviors unavailable-block,abstainer,premature-timeouts`. The causes come from a timeline of each slot in the trace. Each row adds to the one before.

| Cause | Change | p99 | p99 of the whole run | Slots in coin views |
|---|---|---|---|---|
| | None | 4,117 | 8,874 | 6 |
| Nine overdue slots passed for a halt: deadlines grew, and certificates were not widened | A halt needs a lost quorum (L3) | 3,404 | 4,414 | 7 |
| A region with two faulty collectors timed out honest leaders | One remote collector for each validator (D5) | 2,127 | 3,678 | 7 |
| Later slots take a failed view's batches, so the honest backup's block looked undersized | Only view 0 is judged by size (L6) | 1,255 | 3,677 | 4 |
| The deadline allowed for the validator's own fetch, not the farthest voter's | Three quorum round trips (L3) | 1,324 | 1,483 | 0 |
| Waiting for batches took twice the recent time to a commit certificate | 1.5 times | 1,297 | 1,475 | 0 |

The remote collector adds 3% to the messages of 31 healthy validators, and nothing to their p99. It has a cost under `silent-collector --placement paired` at 100: slots are no longer late enough to widen the certificates.
With all changes, that p99 rose from 575 to 1,058, and that of the whole run fell from 1,531 to 1,100.

## Faulty relays and origins

| Validators and attack, all `paired` with `abstainer,premature-timeouts` | Change | Without | With |
|---|---|---|---|
| 31, `leader-only-origin,silent-relay` | Three quorum round trips | 2,360 | 1,586 |
| The same | Each view's proposer restarts the fetch and is asked first (R4) | 1,723 | 1,586 |
| 100, `unavailable-block,silent-relay,silent-collector` | 100 ms more once the validator has voted | 3,069 | 2,005 |

Longer deadlines have a price: `stalling-leader,commit-abstainer` sets its delay to split the regions, runs each view to the last deadline, and reaches about 1,600.

## Origins that hold transfers

A validator that resolved most transfers could hold the others for 7 s, and the bank's next validator for 16 to 21 s more. The timeout is now 1.5 s and grows by 1, 3, 7 s.
At 31 validators, together with the first table's changes, `slow-origin` fell from 1,822 to 676. Two corrections followed:

- Moving for a single request after 1.5 s delayed a bank's other transfers when no validator would resolve it. The only late request now waits 5.5 s.
- The allowance for a bank's own backlog assumed 3 MB a second, so with small blocks a bulk bank kept moving. It now follows the block size.

## Saturation

When all validators are slow, proposers take only what they have verified, so block sizes vary and honest leaders became suspects. `--validators 22 --duration-s 14 --cpu-cost-factor 20`, each change alone, p99 of the whole run:

| Change | p99 | Fast, backup and coin slots |
|---|---|---|
| None | 12,681 | 82, 25, 4 |
| Deadlines grow with the own verification time | 5,944 | 65, 25, 2 |
| No blame while saturated | 6,936 | 90, 4, 0 |
| The halt allowance while saturated | 14,962 | 76, 33, 4 |
| All three; the first two give the same run | 4,388 | 87, 2, 0 |

The third shows no gain here. It stays because saturated machines had that allowance before a halt needed a lost quorum, and no real machine was measured without it.
At a factor of 24 the load exceeds the capacity, and banks resubmit more than they submit. A first model also scaled admission; it overloaded only the largest banks' validators, and these changes did not help it.

## Weaknesses

- `retry-storm --validators 40 --outage-s 30 --duration-s 55` cleared in 17.7 s on `0e0612d` and in 31.2 s on `c479b1f`. These changes are the likely cause, but the range holds others and was not bisected.
- Voters fetch what relays or origins withhold from the leader alone. At 100 validators their last votes come after 600 to 750 ms, probably because of its uplink, so honest leaders still fail. No deadline fixes that. Erasure-coded repair, or proposing only batches with availability acknowledgements, would; neither is built.
- A bank's timeout grows by twice the latest stall, so an attack that stalls the chain also lets origins hold transfers longer.
- At 31 validators, banks with a Byzantine home reached 2,405 under `unavailable-block,replayer,batch-copier,relay-repeater,echo-delayer`, and the others 985. This is not diagnosed.
- From reading, without a mock: a suspect avoids its early timeout by proposing over a second before its slot, and an origin can delay every transfer to just under the bank's timeout.
