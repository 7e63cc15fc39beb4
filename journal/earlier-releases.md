# Measurements of earlier releases

These comparisons stood in `docs/performance.md` through release 0.4.0, whose method they share. The manual now keeps only the latest figure of each scenario.

## Against release 0.2.0

Commits `5109e75` and `ee046ff` ran on the same machines, interleaved within 25 minutes.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| `healthy`: p99, ms | 582, 614, 569 | 563, 562, 549 |
| Cores, all validators | 27.9, 27.6, 27.1 | 26.4, 25.5, 24.2 |
| Largest memory, MB | 173, 173, 173 | 103, 104, 102 |
| A halt of 20 s with resends: cleared in, s | 28.5, 27.3, 35.6 | 9.2, 6.6, 8.5 |
| Repeats until then, % | 6.8, 4.8, 2.8 | 6.2, 5.6, 9.0 |
| Largest memory, MB | 682, 709, 794 | 404, 417, 398 |
| `max-faults`: p99, ms | 4,386, 2,067, 1,502 | 1,422, 877, 1,350 |
| `asynchrony`: p99, ms; cores a validator | 2,140; 1.06 | 772; 0.29 |

## Changes in 0.3.1

Commits `f2b8740` and `0097d4d` ran `delmora bench` alternately, with the reference delays, on 16 of a machine's 32 AMD EPYC cores. Some runs shared the disk with a second one. No run had a violation.

| Scenario, validators | Figure | Target | 0.3.0 | 0.3.1 |
|---|---|---|---|---|
| `healthy`, 16, for 20 s | p99, ms | 600 | 531, 554, 560 | 537, 547, 555 |
| `expiring-backlog`, 10 | Last expiry after the surge, s | 10 | 34.8, 33.5, 40.5 | 8.6, 8.6, 8.7 |
| | Expired bytes, % | 2 | 0.3, 0.8, 0.7 | 0.1, 0.0, 0.0 |
| `saturation`, 10 | Small banks' p99 at 4 times the load, s | 2 | 12.9, 10.9, 17.5 | **4.2, 3.6, 4.9** |
| | The same at 10 times | 2 | Unfinished twice; 16.7 | **5.4, 4.0, 5.1** |
| | Lowest goodput at 2 to 10 times, % of the highest | 90 | 74, 88, 78 | **87, 73, 86** |
| `single-halt`, 8 | Backlog cleared, s | 15 | 23.4, 24.0, 21.6 | **18.1, 25.3, 23.5** |
| | Repeats, % | 5 | 1.9, 3.3, 1.5 | 2.0, 2.6, 1.4 |

Bold figures miss their target. `saturation` ran its first 40 s, with `--rate 3000` and without AVX-512.
With 16 validators on 14 contended cores and a slow disk, builds before 0.3.1 cleared that halt in 39 s or more, or not within the run; 0.3.0 took 33.5 s in one run. A regression there is not excluded.
A [scale model](many-banks.md) of `many-banks` without delays had a p99 of 547, 439 and 444 ms on a build shortly before 0.3.1, against 1,243, 578 and 1,266.

## Cost of the correctness fixes

Releases 0.3.1 and 0.4.0 (at commit `0811fed`), alternately on 32 AMD EPYC cores.

| `delmora bench` | Figure | 0.3.1 | 0.4.0 |
|---|---|---|---|
| `healthy --validators 16 --duration 20 --signing bundle` | p99, ms | 529, 533, 533 | 530, 534, 528 |
| `single-halt --validators 8` | Backlog cleared, s | 9.6, 9.3, 9.5 | 9.5, 7.8, 10.5 |
| | p99 until all are at the tip, s | 5.8, 6.5, 5.6 | 5.9, 7.0, 6.4 |

## On one machine

`delmora bench healthy --duration 40` runs 100 validators on 32 AMD EPYC cores **without AVX-512**, alternately for `5109e75` and `ee046ff`. The target there is a p99 of 700 ms with bundles, and 170 MB each.
The targets with AVX-512, 13 cores with single signatures and 9 with bundles, **are missed**: on another such machine with AVX-512, 0.3.0 took 27 and 23 to 24 cores and was saturated,
with a p99 of seconds. A build shortly before 0.3.1 took as much with bundles ([journal/cpu-profile.md](cpu-profile.md)).

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Bundles: p99, ms | 9,071 on a contended host, 5,951, 1,671 | 644, 1,278, 613 |
| Cores; largest memory, MB | 21 to 23; 155 to 291 | 19 to 21; 100 to 108 |
| Single signatures, **not sustained**: finalized a second | 10,381, 10,094, 11,726 | 11,203, 12,143, 13,129 |

## Under a flood

`cargo bench -p delmora --bench flood -- --duration-s 8 BatchOffer` runs ten validators at 15,000 transfers a second, with the reference delays, on that machine. Three of them send every other up to
25 MB of batch offers a second. The target is a p99 of 800 ms. **Valid offers miss it in most runs.** The other message types were not timed on these builds.

| p99, ms | 0.3.0 | A build shortly before 0.3.1 |
|---|---|---|
| Valid offers, which replay transfers | 1,514, 696, 846 | 810, 786, 1,604, 685, 890, 1,471 |
| Invalid offers | 873, 1,233, 1,121 | 675, 673, 666, 674, 669, 716 |

With those three stopped, the p99 is 649 to 686 ms at 22 to 30 CPU seconds. Valid offers cost 78 to 86, about twice as much as in 0.2.0, whose budget for the batch lane is half as large.

In the simulator at commit `92046a2`, after release 0.3.1, 5 of 16 validators flood a colluding bank's transfers at the reference load, relay nothing and abstain. With `--machine-costs` and 45 s of load, the p99 is 2.1 s and every transfer is finalized.
If they send each batch only to a leader, voters must fetch most of every block. The p99 is then 2.3 to 2.6 s in three seeds of 90 s, and 4.0 s in one of 300 s. In eight seeds, banks with an honest home wait at most 9 s, and with the present client others up to 9.6 s. Those are no bounds: at `16edfc4`, two of four further runs of 20 s had 13.9 s, and with 31 validators 14.3 s for an honest home. `check-targets --filter transfer-flooder` prints the commands.
