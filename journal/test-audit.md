# The audit of loosened tests

## Problem

A review of release 0.2.0 listed tests that had been loosened, that ran only at a size that passed, or that could hardly fail. [target-checks.md](target-checks.md#the-loosened-tests) records the first repairs.
A model that wrote none of the product then compared each with its original, at `f2b8740`. **Bold** marks what this audit changed. Figures are single runs of the tests' own seeds.

## Tests that had changed

| Commit | Test | Today | Verdict |
|---|---|---|---|
| `1c0d1bb` | Delayed echoes | p99 of 600 ms | Restored |
| `9e28299` | Abstainers | p99 of 800 ms | Restored |
| `21f442b` | Overload with 200 kB blocks | Only the slow tier ran it, as a known miss that may fall 30% below 90.5%. **A quick test requires the original 85% again** | Restored |
| `475e6f1` | Recovery time against the chain's age | The mean and the maximum of 8 old recoveries, each within 1.5 times that of 16 chains that do not age | As strict |
| `433db4c`, `c479b1f` | Mutations of the deduplication window | Each of two seeds must detect each mutation, but within 8 rounds instead of 4, and with a stronger attack | As strict: the length bounds no property of the product |
| `0d47df8`, `fd8888e` | Rounds of the unmutated attack | 4 rounds, with four seeds | As strict |
| `401ae5f` | Flood rates | Each limit follows from its lane's byte rate, which is 4,096 a second for two empty message types; the test now computes it from each kind's measured size | Still weaker for those two, and stricter for large messages |
| `067cda5` | A forged proposal bans its sender | Only inside the window at first; `2d01807` checks the signature beyond it too | Restored |
| `d2e3f33` | The reconfiguration's mutation | The schedule that detects it | As strict |
| `6dc4108` | Duplicates during a rejoin | It asserts that no validator is ready when the round starts | Restored |
| `0d47df8`, `2305e8d` | Deadlines of leader views | Exact to the millisecond, for today's rule | As strict |
| `a540212` | A finalized slot is not signed | Verified timeouts reach the replica after the finalization | Restored |
| `0da1dff` | An invalid peer index | Only 65,536, since any lower index can join | Still weaker, by design |
| `5f292c8` | `BoundedState` | Every step | Restored |
| `475e6f1`, `9e28299` | Pool bytes after a halt | All of them | Restored |
| `2501279` | State sync from a Byzantine peer | 12 wipes and exactly 12 installed states, without a retry. **It requires 3 rejected replies in each wipe instead of 2**; the original required a mean of 3 | Restored: see below |
| `2501279` | Copies that reach the ledger | Exactly `n`, `2n` and `3n`, if they are not concurrent | Restored |
| `ff75d97` | A hung archive is named | The data directory, then the archive | Restored |
| `a7c8c3f` | The censoring leader | A script that asserts its branch | As strict |
| `5331178` | Sealing a batch again | On an unused network, and after 3 s of random load | As strict |
| `043c6db` | Failover over HTTP | A virtual clock and a model, with limits in milliseconds | As strict |
| `4ee8b37` | `f` peers that stall or lie | `f` of them, and the original name | Restored |
| None | Saturation at a CPU factor of 20 | 13 and 22 validators, in the slow tier, without a known miss | Restored |
| None | The onset of a regional failure, in the client | 850 ms if frozen, but 1,600 ms if cut off; the review saw 1,350 for a strategy that is now removed | Still weaker |
| None | One connected endpoint of ten | 10 s; the original limit was never committed | Still weaker |

With the original mean of 3, the state sync test failed: 12 wipes yielded 27 rejected replies, not 36. A wipe has three downloads that the peer can forge: the state, the key lists and the blocks.
Later the schedule also stopped detecting `skip-state-check`. It assumed that the nearest peer is asked first, but peers without a measured round trip all count as 100 ms away, and a random weight chooses among them.
Half of the forged states keep the chain hash, and only those reach the state check.

The schedule now holds the honest peers' messages for 1,000 ms after each wipe, so that the Byzantine peer's round trip is measured before `f + 1` statuses start the state sync. The seed is unchanged.
Dropping only the sync requests was not possible, since they have no message class. The cause is inferred from the code and these counts; requests were not traced.

| Hold, ms | Rejected replies | Wipes with at least 3 | Wipe that detects `skip-state-check` |
|---|---|---|---|
| 0 | 30 | 5 | None |
| 500 | 36 | 12 | 3 |
| **1,000** | 36 | 12 | 2 |
| 2,000 | 38 | 12 | 3 |
| 3,000 | 36 | 12 | 4 |

## Limits at a figure or a size that passed

| Test | Today | Verdict |
|---|---|---|
| Overload at 13 validators | The slow tier requires 95% at 13 and at 100. **The quick test requires 95% instead of 85%** | Restored |
| Retry storm | The slow tier has 20 s at 100 validators and 2 minutes at 16. **The quick test adds 20 s, and the target for the clearing time**: 4,446 of 15,000 ms, with 1.2% repeats | Restored, but 2 minutes do not run at 100 |
| Stalling leaders and slow origins at 22 validators | The slow tier runs both at 100 | Restored |
| The attack with unavailable blocks, and the worst attack | The slow tier runs both at 100. **Quick tests run them at 22** | Restored |
| Attacks on the data path counted only banks with an honest home | **All banks, and no unfinished transfer.** Replays come close, with 1,473 of 1,500 ms | Restored |
| Replays under 35% | **25%, which is D11's eighth of a block at this load.** The two attacks give 9.0 and 17.0% | Restored |
| Region outage without its p99 | 660 ms at 22 validators; a known miss at 100 | Restored |
| Fallback storm without its message limit | 3 times the healthy rate | Restored |
| The pool's limit of 38 blocks | 20, from today's rules | Restored |
| No latency test of `healthy`, `max-faults` or `asynchrony` | In the slow tier; the first two are known misses | Restored |

## Tests that could hardly fail

| Test | Today | Verdict |
|---|---|---|
| Valid floods | The chain must be within four slots of its schedule, and proposals lie inside the window. No test asserts the latency under a flood | Restored, except for the latency |
| Seeds that once failed | A mock and a schedule replace them. Seed 46,000,178, added since, does not assert its branch | Restored, except for that seed |

## What remains

- A known miss may be 30% worse than its record, so the slow tier would pass `healthy` with a p99 of 760 ms.
- The slow tier's attacks at 100 validators use the default costs; those with the costs of real machines run at 31.

## Tests that the fixes after release 0.3.1 replaced

Model testers judged these weaker than those of `9d3eda2`.

| Test | Today |
|---|---|
| Racing submissions | **Restored.** It requires 0 pending bytes again, after the block that skips the late submissions, and that no transfer is submitted twice |
| Python's probes of an old deadline | **Restored.** It had been given the end of the last window. It derives that from the clock again, through `check_transfers`, and also from a current block |
| The halt quota | **Restored.** It also runs the old counts, with limits that hold 60,000 transfers |
| The check of coin shares after an override | **Restored** for every validator without the flag. One with it is exempt only for the window after its slot, from 10 s after its override, as [KB78](bugs/kb78-override-in-a-coin-view.md) requires |
| An old applied transfer | The old assertion was wrong: without an expiry, a recent UUIDv7 may be that of a paid transfer ([KB56](bugs/kb56-post-dated-uuid-is-unknown.md)). That lookup is asserted again, as `indeterminate` |
| `origins_that_replay_lose_block_space` | The old limit at the old load was wrong. It means that skipped bytes get an eighth of a block even if the rest stays empty. A member can put more conflicts than that into honest origins' batches, and other members' transfers then wait behind them ([KB67](bugs/kb67-conflicts-cut-capacity.md)). The limit holds where blocks are full |
| The credit of penalized origins | The old assertions were that bug: a member can get honest origins penalized. A new test requires that 33 penalized origins lower no credit below an equal share or the throughput |
| The credit under saturation | It tested the rule that caused [KB2](bugs/kb2-floods-starve-banks.md), which is deleted. Three cases of the slow tier, at CPU factors 8 and 20, require that everything finishes |

Three limits that release 0.3.1 met became known misses. Every transfer is finalized in each.

| Case | Figures | Finding |
|---|---|---|
| `repeat-flooder,...`, seed 5 | p99 of 1,507, 1,707 and 1,523 ms on three builds; limit 1,500 | A cost of KB67: replays fill spare bytes, which voters must fetch |
| `leader-only-origin,...` at 100 validators | p99 of 1,563, 1,658 and 1,675 ms; 1,494 in 0.3.1, where another seed had 2,180 | It met the limit by 6 ms. Not traced |
| `retry-storm` with `silent-relay,leader-only-origin,late-leader` | Cleared in 18.5, 19.3 and 15.4 s; limit 15 | The timeline of the second shows no queue over 15 ms and no starvation: the backlog falls to a seventh in 13 s, and the chain stalls for a second at a time in views that end at their deadline |

`receipt_proves_exactly_its_transfer` failed once by chance. Its transfers repeat after 101, so the batch sizes `[37, 5, 5, 32, 22, 37]` gave two equal batches, which a manifest rightly refuses. The generator now omits a repeated batch and draws such a case on purpose. The assertions are unchanged.
