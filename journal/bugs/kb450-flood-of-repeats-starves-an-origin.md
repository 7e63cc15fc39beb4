# KB450: a flood of repeats can keep a bank waiting over 10 s

Found by a model in `simulate check-targets`. Partly fixed.

`bench healthy --duration-s 14 --misbehaviors repeat-flooder,silent-relay,abstainer,premature-timeouts --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs --seed N`, one run each.
The figures are the p99 in ms from 10 s after the start, whose target is 1,500.

| `seal_margin_ms` | Seed 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| 10 | 2,216 | 1,867 | 2,740 | **7,484** | 1,150 | 1,455 |
| 20 | 1,341 | 1,732 | **17,359** | 1,536 | 1,453 | 1,562 |
| Commit 3a251990 | 1,768 | 1,648 | 1,446 | 1,287 | 1,402 | 1,411 |

Central leaders are no cause: with `--even-leaders` seed 5 has 7,080. Neither is the margin, as the table shows.

## Causes

**The first guess was wrong:** that the largest bank's origin lacked credit. A trace of each origin and each client showed that the bank was at a faulty standby from 0.25 to 15 s.

| Cause | Evidence | Fix |
|---|---|---|
| A canary needed room in the active validator's window. Without a canary the client assumes a saturated chain, and tolerates a closed window for 20 s | The window was closed from 5.7 s on, and the first canary left at 14.3 s, with 2 MB queued | The newest queued transfer is a canary while the window is closed |
| A fast canary counted only once the slow validator had finalized a later transfer. Its latency then set how long it kept the open ones | A canary of 1.0 s at 21 s, the move at 27 s, and 43 transfers unfinished | Any later receipt confirms the canary, whose latency then sets the timeouts. On the client's virtual clock the slowest transfer takes 4,801 ms instead of 8,521 |
| Honest leaders gave an eighth of each block to flooders' offers that other pools had refused | Slots that end 1 s late; 11,957 requests for batches in seed 5 | A proposer omits them while their origin is penalized and beyond any honest credit |
| Flooders' demands held an honest origin at a twelfth of the credit | 300 kB of credit and 600 to 800 kB open, in seed 2 | An unpenalized origin ignores penalized ones, up to 1.9 times its share |

The first is the regression: stated windows were new. With a validator that states none, the canary passes only a large backlog, because the bound on resubmissions to release 0.4.0 (KB412) failed otherwise.

The settled p99 in ms of seeds 1 to 8, one run each:

| Variant | Seeds 1 to 8 |
|---|---|
| Before | 1,466, 2,216, 1,867, 2,740, 7,484, 1,150, 1,455, 1,453 |
| The first fix | 1,639, 2,576, 1,867, 1,602, 1,505, 1,150, 1,536, 1,453 |
| The first and second | 1,352, 1,850, 1,766, 1,565, 1,593, 1,496, 1,562, 1,679 |
| The first and fourth | 1,186, 1,817, 1,689, 1,167, 1,549, 1,110, 1,550, 1,607 |
| The first and third | 1,171, 1,065, 1,270, 1,367, 1,397, 1,151, 1,517, 1,625 |
| The first and fourth; such offers wait 16 slots | 1,287, 1,651, 1,505, 1,332, 1,491, 1,520, 1,268, 1,464 |
| All but the third; they wait 32 slots | 1,564, 1,244, 1,657, 1,175, 1,080, 1,520, 1,408, 1,304 |
| All, with 1.33 times the share | 1,251, 1,273, 1,633, 1,163, 1,175, 1,144, 1,009, 1,175 |
| All (chosen) | 1,053, 1,105, 1,089, 1,053, 1,052, 1,022, 1,202, 1,332 |

**Why the third fix starves no honest origin.** A member can get one penalized, and faulty validators can announce demands to every pool but its own, so that its offers look like a flood's. A bounded wait would be safe, but lost most of the gain.
So a penalized origin now seals within twice the least credit that any pool can assume: twice an equal share, or twelve blocks of its throughput. No demand enters that figure, and only an origin beyond it is omitted.
**The cost** is that a penalty now lowers the credit. What an origin sealed before its penalty can also wait until those offers expire, 64 slots, under that double attack (from the rules; not run).
The retry storms at 16 and 31 validators still meet their targets.

## Result

Together with the rules for overloaded validators, seeds 1 to 24, of which 13 to 24 were not used for tuning: 23 have a settled p99 of 926 to 1,434 ms and a maximum of at most 7,828. No transfer is unfinished. **Seed 11 has 4,894 and 19,934 ms.**

## What remains

In seed 11 one slot stalls for 4.8 s, in the third second. The chain is then behind, and needs 20 s to make that up: validators request 19,243 batches, against 7,528 in seed 12.
A halt reproduces it in every seed: `bench halt --outage-s 4 --duration-s 24` with the same other options, seeds 1 to 4. Coin views then decide about 40 slots of each run.

| Variant | p99 of all transfers, s | Unfinished |
|---|---|---|
| Before | Infinite in all | 14,016, 4,925, 10,256, 18,446 |
| All fixes | 13.5, 16.4, 12.2, infinite | 1, 0, 0, 3,373 |
| Also standbys while the chain is behind | 13.7, 13.6, 13.4, infinite | 3, 0, 0, 25,975 |

Standbys are not kept. Seed 11 met the target with them, but it then had no long stall. Why the catch-up is slow was not isolated. Seed 2 of the halt was the known miss. On the release candidate its maximum is 12.8 s, which meets the limit, while seeds 1 and 3 to 7 have 19.6 s or more. So seed 1 was the known miss. Since KB700's fix, seed 2 is one too.

## The cause of the 40 coin slots, and an attempt that is not kept

Faulty validators time out the leader views of a whole window in advance. `join_timeouts` (L4) joins fewer than `f + 1` timeouts if the other live validators are no quorum, and does so in every slot.
So a validator that sees one honest peer down, as at the start of a halt, times out up to `W` slots. With the faulty `f`, all others must join it.
Four validators show it: with one `PrematureTimeouts` and a window of 64, pausing another for 1 s costs 52 coin slots.

**The patch** applies that rule only when `skip_leaders` applies its own: in an imminent slot, from `EARLY_TIMEOUT_LEAD_MS` before its start. The four validators then have at most 16 coin slots. Commit 09afbdd8 has it and that test, and was reverted because a whole `check-targets` could not run in time.

| The halt, seeds 1 to 8 | Coin slots | p50, s | Maximum, s (limit 14) |
|---|---|---|---|
| Without it | 39 to 43; seed 3 has 8 | 4.3 to 4.8; seed 3 has 1.8 | 18.4, infinite, 25.6, 25.8, 24.1, 23.2, 25.0, 17.8 |
| With it | 6 to 12 | 1.7 to 3.6 | 17.8, 15.1, 24.5, 22.5, 19.1, 14.2, 20.5, 14.4 |

With it, `halt --outage-s 20` met its limit (66.6 s; the known miss is infinite), and `asynchrony`, `fallback-storm`, `max-faults` and `region-outage` had no regression. 600 random seeds passed.
No seed meets the limit yet. Banks with an honest home validator wait at most 13.3 s, and seed 2's chain still stalls for 1 to 2 s several times while it catches up.

## The fixes that are kept

The rule now applies only in active slots, which needs no timer. A trace then showed why the catch-up was slow: every honest vote is needed, and each voter waited 300 ms before each of two or three requests, most of which went to faulty peers.
A [window](../request-window.md) replaces that wait, and origins that flood are avoided as relays, repairers and leaders.

| The halt, seeds 1 to 8 | p50, s | Maximum, s (limit 14, target 10) |
|---|---|---|
| Before | 1.8 to 4.8 | 18.4, infinite, 25.6, 25.8, 24.1, 23.2, 25.0, 17.8 |
| Before the last two small changes to the fetcher | 0.6 to 0.7 | Not read for seed 1; 10.7, 11.4, 15.1, 12.7, 11.2, 10.0, 15.8 |
| Final; only seeds 1 and 2 were run | | **22.0**, 11.7 |

Seed 2 is no known miss any more. Seed 1 stays one: it had 11.1 to 13.1 s in the five builds before, so the maximum is a matter of chance. In seeds 3 to 8, banks with an honest home validator waited at most 7.9 s.
The target is missed by banks whose home validator is a flooder. Why they wait so long was not traced. Asking the proposer at once, and not deferring to a flooding co-holder, did not remove it.
