# Coin views that carry the load

## Problem

With every slot in coin views, each of 100 validators needed a whole core on real machines, against 0.26 on the fast path. It checked 57,000 signatures a second and
sent 3,800 messages and 7.1 MB. The p99 was 1,773 ms, and with less CPU the load was not sustained. The target is 1,200 ms at 0.45 cores.

## Roofline

Calculated for one view and one validator, with `n` = 100, `q` = 67, a manifest of 3.5 kB and a certificate of 4.4 kB. Hops are those between regions, from the proposal to the commit certificate.
A quorum's round trip is 70 to 146 ms.

| Design | Hops | Messages sent | kB sent | Signature checks |
|---|---|---|---|---|
| A leader view, the floor | 3 | 16, and the leader's 99 | 10 | 134 |
| Full view: all propose | 7 | `5n` + 16 = 511 | 1,680 | `2nq` = 13,400 |
| Full view with BLS aggregates | 7 | 511 | 420 | 200 pairing checks and 200 signatures: 290 ms |
| Vote vectors, `u` for each voter | 5 | `(1 + u) n` + 16, about 900 | 1,500 | `(1 + u) n`, about 900 |
| A sample of `k` = 6 | 7 | `5k` + 16 = 46 | 100 | `2kq` = 804 |
| A sample of 6, with the coin before the votes | 4 | `k` + 24 = 30 | 60 | `2q` + `k` = 140 |

Four slots a second give the measured figures of the full view within 6% for bytes and checks. Every design in which all propose sends `n` manifests with their entry certificates to each validator, 3.1 MB a second
before any vote. Only a sample cuts messages, bytes and checks together.

## Options

`simulate bench asynchrony --machine-costs --duration-s 10`, seed 1, one run each, before the bounded pipeline. `healthy` has 419 and 583 ms at 0.38 cores in this model, which overstates the machines' 0.26.
Traffic is one validator's in the eleventh second, and excludes batches. At about 1.1 cores the model's foreground core is saturated.

| Design | p50, ms | p99, ms | Cores | Messages a second | MB a second | Repeated transfers |
|---|---|---|---|---|---|---|
| Full views, as in 0.2.0 | 4,424 | 11,477, not sustained | 1.12 | 3,666 | 7.1 | 21.6% |
| Vote vectors, at most one in 40 ms | 1,450 | 3,504 | 1.14 | 7,696 | 7.1 | 8.4% |
| Vote vectors, at most one in 120 ms | 1,052 | 2,071 | 1.03 | 4,571 | 6.7 | 7.0% |
| A sample of 6 | 798 | 1,015 | 0.52 | 1,176 | 0.9 | 1.6% |
| A sample of 6, 20 s | 796 | 1,021 | 0.53 | 1,176 | 0.9 | 1.4% |
| A sample of 4, 20 s | 798 | 1,127 | 0.49 | 1,113 | 0.7 | 0.4% |

With the bounded pipeline, the sample of 6 has a p99 of 1,090, 1,001 and 1,012 ms in seeds 1 to 3, each at 0.52 cores. That misses 0.45 in this model; the cost above `healthy` fell from at least 0.74 cores to 0.14.
A validator now looks up under 3,000 batch digests a second for its votes, about one pass over six manifests a slot, where full views took 265,000. The block store was therefore left as it is.

- **Vote vectors** are in the commit "Prototype coin views with vote vectors", which the next one reverts. They need no timer and keep the bound of 2/3 in every view, and 300 campaign seeds pass.
  They remove most signature checks, but each vector goes to all behind a watermark, and packets cost more than signatures. A lock also becomes 67 whole vectors. Sending them through collectors was not built: it gives
  back part of the saved hops, and the manifests remain.
- **BLS aggregates** were not built. At the measured 1.27 ms for a check and 0.18 ms for a signature they need 1.2 cores, and new keys.
- **Verifying only the winner's lock certificate** was not built. It halves the checks, saves no message, and lowers the bound to 1/3.
- **Six, not four:** it costs 0.03 cores more, and an adversary must delay three proposers instead of two.

## The coin before the votes

The sample of 6 still missed: 1,282 ms at 0.39 cores on 100 machines, and 0.52 cores in the simulator. Five of its six vote pipelines were discarded, to keep a bound that its deadline had already
given up: whoever can delay votes defeats a sampled view in either order. The extra CPU time of a slot over `healthy`, calculated from the simulator's cost table:

| Work, in ms at cost factor 1 | Coin after the votes | Coin before the votes |
|---|---|---|
| Twelve certificates of 67 signatures | 4.0 | 0 |
| Signing, sending and collecting their votes, and receiving them, less a leader view's prepare round | 1.2 | 0 |
| Five more proposals, with their entry certificates | 0.7 | 0.7 |
| The timeouts of view 0 | 1.4 | 1.4 |
| The coin: a share, its round and one pairing check | 2.5 | 2.5 |
| Sum, and as cores at factor 3 | 9.8, or 0.12 | 4.6, or 0.055 |
| Simulated cores above the 0.38 of `healthy` | 0.14 | 0.05 |

So the coin now follows four proposals, and the winner's block takes the rounds of a leader view. The winner is still secret until it has nothing left to send. A validator logs one block instead of six, and the next slot's
proposers know which one. `simulate bench asynchrony --machine-costs`, seed 1, one run each; the attacks have 31 validators at 4,500 transfers a second, with `--placement paired`. Figures are p50 / p99 in ms.

| Run | Coin after the votes | Before, deadline of 3 escalation delays | **Before, deadline of 2** |
|---|---|---|---|
| 100 validators, 10 s | 797 / 1,100, 0.52 cores | 547 / 717, 0.43 cores | **547 / 717, 0.43 cores** |
| `silent-leader,abstainer` | 3,804 / 9,313 | 2,147 / 5,498 | 2,735 / 5,588 |
| `silent-collector,silent-relay,abstainer` | 4,273 / 13,126 | 1,020 / 2,180 | 1,347 / 2,550 |
| `proposal-hider` | 673 / 1,038 | 474 / 770 | 474 / 770 |
| `unavailable-block` | 3,619 / 7,361 | 5,205 / 12,215 | 3,155 / 8,038 |

On later code, seeds 1 to 3 had a p99 of 714, 716 and 719 ms, each at 0.44 cores. In between they had 0.47 to 0.48, because a change made five times as many verification jobs.

A coin between the prepare and the commit round was not built. It takes five hops and six certificates, which calculates to 0.48 cores.

What is lost: before, a winner with a lock certificate was decided whatever followed the coin. Now its prepare votes must meet the deadline. Liveness never relied on either.

## Why the deadline releases the coin

The obvious timer ends a sampled view with a timeout. That is unsafe: without the coin a validator does not know which prepare certificate is its lock, and another may hold a decision.
The model finds this as `C4-lock-on-timeout`. Safety never needed a secret coin, so the deadline releases the share instead, and C4 then runs unchanged. No message, record or lock rule is new.

After the coin, a sampled view waits for a responsive winner. A full view times out at once, which here would often stop the votes for a distant winner.

The price is paid under a real adversary. Samples are public, so it can defeat all three views, each for a deadline and two hops, and the slot then costs what it did before.
A cheap full view remains open; vote vectors are the best start.

## A winner that is down

With 33 validators down, a third of the views elect one of them. When two of the sample are unresponsive, validators release their shares on entry, so such a view ends after two hops, often before
its slot starts. This rule was not measured by itself.

`simulate bench max-faults --machine-costs --rate 3000 --duration-s 70`, with a local patch that times out the leader views of every twelfth slot early. 36 slots reached coin views in each run, and the coin still followed the votes.
The wait is from the slot's start to its commit certificate at one validator in eu-west.

| First coin views | Least wait, ms | Median | Longest | Slots that needed a second view | p99 of all transfers |
|---|---|---|---|---|---|
| Full | 792 | 885 | 3,386 | 11 | 3,394 |
| Sampled | 493 | 662 | 985 | 8, and one of them a full view | 1,242 |

With the coin before the votes, and on later code, the same command had 22 such slots. Up to their finalization they waited 277, 327 and 823 ms at the least, median and longest. Six needed a second view, and the p99 was 901 ms.

## What failed

- The first build turned samples on from protocol version 2. The campaign failed within 100 seeds, because the switch from version 1 applies to slots that are already open, so validators disagreed on a view's proposers.
  Version 3 starts a window after its change.
- Seeds 44000008 and 44000015 with `--validators 100 --changes` were expected to finish in five minutes once coin views were cheap. Their cost had [other causes](simulator-speed.md).
- The first TLA+ model kept each validator's messages, and had over a million states at three views. Counting signers gives 158,000. A model checker written in Rust explored 1,000 states a second, so TLC is used.
