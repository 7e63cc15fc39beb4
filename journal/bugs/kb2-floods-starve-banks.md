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

## A flood that is sent only to leaders

It stays within every pool's credit, and a leader cannot tell that no other validator has those batches. Adding `leader-only-origin` to the first row gives a p99 of 8.2 s, and of 11.8 s with 45 s of load.
Every transfer of a bank with an honest home is finalized, within 17 s; 747 and 218 of the other banks' transfers are still open 10 s after the load.
Limiting the origins whose batches a validator had to fetch was rejected: faulty relays could then limit honest origins, as a member could in [KB67](kb67-conflicts-cut-capacity.md).

The stall comes from duplicate replies. Voters repeat their requests while the leader is still sending the first replies. The leader answers each repeat, and every other peer that was asked passes the batch on when it gets it. Replies reach 20 to 30 MB a second for each validator, against 4 MB of offers, and the longest uplink queue 4 s. One leader is slow at a time, so the rule of [KB16](kb16-backlog-on-narrow-links.md), which needs `f + 1` slow peers, does not help.

A first attempt added four rules to that one:

1. A server sends a peer each batch once in 4 s, or again after a link reset.
2. A fetched batch is passed on only to requesters of the own region.
3. A repeat waits 4 ms longer for each missing batch of its proposal, at most 1 s.
4. It waits twice the reply delay also below 300 ms.

With seeds 1, 2, 4 and 5 (rule 1 with 2 s; seed 1 also with 4 s), nothing was unfinished and the maximum latency was 5.5 to 5.9 s. Without any one of the first three rules, some seed exceeded 10 s. It was not merged, because it lost three targets of `check-targets` and a test:

| Case | Figure | Limit |
|---|---|---|
| `laggards` | At the tip in 1,464 ms, probably from rule 3 | 1,000 |
| `retry-storm` with `selective-demand,false-co-holder,late-leader` | 5.15% repeats | 5 |
| `repeat-flooder,silent-relay,abstainer,premature-timeouts` | p99 of 1,752, 1,200 and 1,372 ms with seeds 1, 2 and 5; without the rules 1,210, 1,589 and 1,507 | 1,500 |
| `peer_over_its_reply_budget_is_refused_and_still_catches_up` | No request is refused, probably from rule 1 | |

**Fix.** Rules 1 (with 2 s), 2 and 4 are merged. A suppressed reply is charged to the peer's budget, which restores that test. Exempting certified slots from rule 3 restored `laggards`, but more seeds showed no gain from that rule:

| Rules, before the fixes of KB119 and KB128 | Seeds | With a wait over 10 s | With unfinished transfers |
|---|---|---|---|
| **1, 2 and 4** | 12 | 1 | 1 |
| With rule 3 at 2 ms; at 4 ms | 6; 6 | 2; 1 | 0; 0 |
| With rule 3 at 8 ms | 1 | 1 | 1 |
| 1 and 2 | 6 | 3 | 0 |
| 1 and 4 | 6 | 4 | 4 |
| 1, 2 and 4, and the wait is at most 500 ms | 8 | 2 | 1 |
| 1 and 2, and each reply for a slot postpones its repeats by 150 ms, for up to 1 s | 8 | 1 | 0, but the test of KB16 fails |

The case of `check-targets` now has a longest wait of 6.9 s and nothing unfinished; without the rules it never finishes in its 10 s.

With those rules, three of seeds 1 to 8 had a wait over 10 s, and in longer runs the backlog could grow for as long as the flood lasted. That cause is [KB200](kb200-frozen-suspects.md), and is fixed.

## Transfers that were sent to a faulty validator

One of seeds 1 to 8 had a wait of 13.1 s; the others had 6.0 to 9.0 s. Which seed it is changes with any change of timing. Banks with an honest home wait at most 7.0 s in all eight.

Such transfers were traced on builds shortly before the final one. They spent most of the wait at faulty validators, which sent their batches only to a leader. The client's retry budget kept most of them there:
a resubmission is refunded only if it is finalized within 1.5 s, which few are under the flood. The budget then releases 5% of the new traffic and 4 KiB every 4 s.

`transfers_leave_two_faulty_validators_of_a_slow_chain_within_ten_seconds` isolates that, with a chain that takes 1.6 s.

| Variant of that test | Longest wait |
|---|---|
| Before the fix | 439 transfers reach the submit timeout of 60 s |
| Only the first validator is faulty | 20.9 s |
| No retry budget | 9.9 s |
| Refunds up to 6 s | 12.4 s, and `failovers_past_saturation_resubmit_a_bounded_share` fails |
| Rule A: the budget exempts a validator that has finalized nothing while another finalized a transfer that is 3 s newer | 11.6 s |
| A, and a move is refunded if its validator stalled without any result | 9.9 s, and the same test fails |
| A, and that refund only if no other validator had a result either | 9.9 s |
| **Rule B (below) with that refund** | The test passes |

Refunds up to 3 s left one of the eight seeds at 13.0 s. A fix has to distinguish a slow chain from a saturated one, where resubmissions add to the overload.
Rule A did that by results, but a faulty validator evades it by finalizing one transfer in each slot: 657 transfers of `transfers_leave_two_throttling_validators_of_a_slow_chain` reached the submit timeout.

**Fix.** Rule B compares delays instead: a request is exempt once the validator in use has finalized one that is 3 s newer. If the resubmissions saturate that validator, it finalizes no newer request, and they stop.

| The flood above, seeds 1 to 8 | Seeds with a wait over 10 s | Longest wait, s |
|---|---|---|
| Before | 1 | 13.1 |
| No retry budget | 1 | 10.4 |
| A; with the refund | 1; 2 | 10.8; 12.8 |
| **B with the refund** | 0 | 9.6 |

The margin is small, and the budget is no longer what limits it: leaving two faulty validators in a row takes two stall timeouts.

The Python client had the same fault, and has rule B. It needs no refund, since its exhausted budget releases a whole request every 4 s. It also chose a standby by the number of polls, so that request could return to the validator that it had left.
It now takes the next one that proves progress. `test_exhausted_retry_budget_holds_a_request_only_until_a_later_one_is_resolved` fails without either change.

## Cost

In `saturation` the small banks' p99 rises from 4.0 to 7.2 s. A reply that is lost without a link reset is repeated by the same peer only after 2 s.

With rule B, banks resubmit more after a halt of 120 s with 13 validators: 0.5 to 5.9% of their transfers in four runs, against 0.5 to 3.0%. The backlog clears in 54 to 55 s either way.
The two cases in the first row below meet their limit again, with 1,127 and 1,348 ms.

These limits of `check-targets` were met in release 0.3.1, and became known misses. Each rule was switched off alone to find the cause.

| Case and limit | Cause | Why the rule stays |
|---|---|---|
| `repeat-flooder,silent-relay,abstainer,premature-timeouts`, p99 of 1,500 ms | Superseded batches stay charged for 16 slots instead of 64, so pools admit more of the flood, and voters fetch it. Seeds 1 and 5 have 1,556 and 1,523 ms, and 997 and 1,090 with 64 | With 64 a member's copies starve another member ([KB67](kb67-conflicts-cut-capacity.md)). 24 slots gave 1,438 and 1,550 ms |
| `leader-only-origin,silent-relay,abstainer,premature-timeouts`, p99 of 1,500 ms | The rules for replies: 1,670 ms, 1,484 without all three, and 1,494 in 0.3.1. Rule 2 raises the p50 from 722 to 850 ms, probably since a region with a faulty repairer has to ask again | Without rule 2, the flood has a wait over 10 s in six of eight seeds. Forwarding to other regions within a budget of an eighth or half a block gave 1,580 and 1,558 ms |
| `retry-storm` with `silent-relay,leader-only-origin,late-leader`, cleared in 15 s | Not isolated. The mean of five seeds rose from 12.2 to 14.0 s with [KB1](kb1-accepted-transfers-expire.md) and KB72. Seed 1 has 15.4 to 19.2 s without any one of five groups of rules | Those fixes keep accepted transfers from expiring |
| `overload`, p99 of 750 ms | [KB128](kb128-large-transfers-take-other-shares.md) changed the timing. The mean of three seeds is 746 ms, against 736 without it | No cost is shown |

`bench-sync` already missed its 3,000 ms in 0.3.1, with 3,010. It has 3,060 with the rules for replies, and 2,930 without them.
