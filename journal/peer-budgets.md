# Charging peers for their work

## Problem

One validator that sent each peer 2,000 invalid coins a second halted a network of four. Each coin cost a pairing, all peers shared one FIFO queue, and a rejection was only logged.
Forged batches were charged to nobody, and a relay multiplied 5 MB/s of repeats into 116 MB/s.

## Options

| Option | Result |
|---|---|
| A fixed rate for each peer | Not built. 33 rates must fit a third of a core, so 10 ms a second each; an honest peer needs about 8 in coin views (calculated). |
| Fair queueing alone | Not built. Honest peers go first, but flooders keep three threads busy on two cores. |
| The `f` heaviest peers share a rate beyond the usage of the next one (chosen, D8) | One of any `f + 1` peers is honest, so a load that all share is never limited. |
| A cost for each message type | Not built. It needs decoding first, and every new type needs a figure. Signatures and hashes grow with the size. A pairing does not, but a valid coin is cached and an invalid one bans. |
| Verify a relayed envelope late, with the transfers | Removed. Until then a forged target or origin took effect. Verifying on arrival left the simulator's `healthy` at 3.7 cores and 357 / 522 ms with 31 validators. |

A ban needs proof against the peer itself. A relay answers for the envelope and the origin for the transfers, and an unknown message type may come from a later release.
The simulator fails any run in which an honest validator is banned.

## Measurements

`cargo bench -p delmora --bench flood -- --validators 7 --rate 5000 --duration-s 6`, one run each: two flooders send each validator up to 20,000 messages or 25 MB a second.
The figures are the whole CPU seconds of the five honest processes. The load average was above 80 on 32 cores, and the p99 without a flood was 3 to 9 s, so that run says nothing about latency.

| Flood | CPU seconds |
|---|---|
| None, with the two stopped | 5 |
| Invalid coins; forged batches | 5; 6 |
| Any other kind, valid or invalid | 5 to 11 |
| Valid offers of replayed transfers | 20 |

A second run, at a load average of 58 to 88, had a p99 of 650 ms without a flood, 0.9 s with coins, 5.3 s with valid offers and 5.8 s with attestation requests. Flooders that were banned at once gave up to 2.5 s,
so it is inconclusive too. `docs/performance.md` of commit `5109e75` has the figures from idle machines, where attestation requests cost no latency.

## Replayed offers

Flooders filled the pool's limit of eight blocks with copies, and filled it again as soon as those expired. Each time, every validator verified and relayed all of them.
Ten validators on an idle 8-core machine, with a p99 of 640 ms and 17 to 24 CPU seconds without a flood:

| Option | p99, ms | CPU seconds |
|---|---|---|
| Verify and relay every offer | 2,773 | 58 |
| Postpone the verification of copies until their target has passed | 3,442; an origin can name a target that has passed | 54 |
| Also relay none of them, and verify an eighth of a block in each slot (chosen, D4) | 780 to 1,065 in five runs, 2,677 in one | 29 to 39 |

The last option also cut the fetches of the simulator's `retry-storm --validators 31 --outage-s 20 --duration-s 45` from 153,000 to 101,000.
Replays of distinct transfers that the pool no longer indexes are not recognized as copies, and were not measured.

## Invalid offers

`cargo bench -p delmora --bench flood -- --duration-s 8 BatchOffer` on 32 cores without AVX-512. With the flooders stopped, the p99 is 649 to 686 ms at 22 to 30 CPU seconds.

| Option | p99, ms | CPU seconds |
|---|---|---|
| Release 0.3.0 | 873, 1,233, 1,121 | 48 to 50 |
| Drop a banned peer's queued messages, which can make it look responsive. A wrong guess, not kept | 992, 919, 928 | 48 to 49 |
| Exponential search for each origin's first invalid batch (chosen) | 674, 669, 692 | 34 to 36 |
| The same, with the later changes to credit and priorities | 675, 673, 666, 674, 669, 716 | 33 to 39 |

Bisection over the origins and then within each verified a failing job about five times (calculated), which delayed both the ban and the honest batches.
The search now costs one pass, plus at most three times the number of valid batches before each origin's first invalid one. A flooder that puts that one last was not measured.

## Valid offers are still costly

Of 8 additional CPU seconds at one validator, 4.4 verify what the pool accepts (D7), and 3.4 receive and hash the lane's 32 MB a second, of which the pool refuses about nine tenths.

| Option | p99, ms | CPU seconds |
|---|---|---|
| Release 0.3.0 | 1,514, 696, 846 | 76 to 82 |
| With the search above | 1,139, 696, 1,605 | 84 to 86 |
| Also count a replay as waste on arrival, and verify copies last. Not kept | 1,358, 1,718, 2,203 | 78 to 79 |
| Instead, a peer without a status is unresponsive. Not kept: a flooder can send statuses, and invalid offers had 806 to 858 ms | 688, 699, 1,113 | 76 to 94 |
| With the later changes to credit and priorities | 810, 786, 1,604, 685, 890, 1,471 | 78 to 86 |

The slow runs had coin views or expired deadlines, since a flooder counts as a responsive leader and collector; that cause was not isolated.
Charging a sender more for refused offers was not built, because a faulty origin could then throttle its honest relays.
