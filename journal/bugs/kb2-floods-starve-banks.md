# KB2: flooding validators starved honest banks

The simulator's slow tier showed it: with 5 of 16 validators flooding a colluding bank's transfers, 2,140 and 6,026 honest transfers stayed unfinished with two seeds, against 26 and 55 in 0.3.0.

| Cause | Fix |
|---|---|
| The saturation rule lowered the credit of honest origins when verification was busy. Flooders ignored it | Deleted |
| Batches were verified oldest first, so a flood queued ahead of honest batches | Origins take turns by verified bytes. The signed origin pays, so forwarding evades nothing |
| A pool refuses offers beyond three times the credit, and each pool refuses different ones. Once blocks reached those, about 7 s later, honest leaders proposed batches that most voters had to fetch, and slots stalled for up to 5 s | Offers that arrive beyond twice the credit share an eighth of a block, while their origin stays beyond it |

The third cause shows in the timeline: refusals start at 4 s, and at 11 s the replies rise from 2 to 6.5 MB a second and the first deadlines pass. Marking single offers, and not whole origins, leaves an honest origin's earlier offers at the full rate.

Seeds 1 and 2, 16 validators. The first two columns of the second row are from the experiment that preceded the design.

| Unfinished transfers | 0.3.1 | The first two fixes | All three |
|---|---|---|---|
| `transfer-flooder,false-demand,silent-relay,abstainer,premature-timeouts`, `--machine-costs` | 2,140; 6,026 | 8; 11 | 0; 0 |
| `transfer-flooder,false-demand`, `--cpu-cost-factor 8` | 30,906; 30,612 | 0; 148 | 0; 0 |

In the first row the p99 is 2.2 and 1.6 s, against a target of 1.5 s. With 45 s of load it is 2.1 s, and nothing is unfinished. Both rows are cases of `check-targets`.

**Still open: a flood that is sent only to leaders.** It stays within every pool's credit, and a leader cannot tell that no other validator has those batches. Adding `leader-only-origin` to the first row gives a p99 of 8.2 s, and of 11.8 s with 45 s of load.
Every transfer of a bank with an honest home is finalized, within 17 s; 747 and 218 of the other banks' transfers are still open 10 s after the load. It is a known miss. A fix needs evidence that voters hold a batch before it is proposed, such as availability votes, which is a change of the protocol.
Limiting the origins whose batches a validator had to fetch was rejected: faulty relays could then limit honest origins, as a member could in [KB67](kb67-conflicts-cut-capacity.md).

Cost: in `saturation` the small banks' p99 rises from 4.0 to 7.4 s.
`leader-only-origin,silent-relay,abstainer,premature-timeouts` at 100 validators became a known miss, with a p99 of 1,563 ms instead of 1,494. Another seed has 2,185 instead of 2,180, so that is probably noise.
