# The peak on a quiet machine

## The problem

The changes for the peak were each measured beside other load, at load averages of 50 to 230. That shows CPU time, but no p99.

## Method

A machine with 32 AMD EPYC cores without AVX-512 that ran nothing else. `cargo build --release`, then release 0.4.0 and the candidate alternately, three times each.
For 0.4.0 the scenario files lost `cores_per_validator` and `memory_limit_mib`, and had 16 MB blocks, its maximum. No run that finished had a violation.

| Run | Candidate | 0.4.0 | Candidate |
|---|---|---|---|
| `peak-burst`, 4 validators, 10 s: finalized a second | be45885b | 177,292; 182,671; 189,134 | 300,406; 299,342; 301,222 |
| The same: p50 / p99 ms | | 2,609, 1,932, 1,820 / unfinished | 428, 434, 452 / 590, 596, 663 |
| The same: cores of all validators | | 7.5, 7.1, 7.0 | 7.1, 7.0, 6.8 |
| `healthy --signing bundle`, 100 validators, 15 s: p50 ms | be45885b | 1,480; 1,034; 610 | 2,419; 1,516; 1,323 |
| The same: p99 ms | | 2,525; 1,694; 1,139 | 5,512; 2,389; 2,498 |
| The same: cores | | 24.1, 24.4, 23.4 | 24.1, 24.7, 24.3 |
| `capacity`, 4 validators, 10 s: finalized a second | e756d342 | 179,346; 178,764; 158,227 | 300,238; 299,514; 300,116 |
| The same: us a transfer at the median validator, whose banks send a sixth | | | 3.58, 3.54, 3.50 |
| The same: the origin's additional us | | | 2.29, 2.11, 1.88 |
| `peak-region-outage`, 7 validators, 1,000 banks, 20 s: p99 during the freeze | e756d342 | 10,767; 12,948; 9,099 | 2,761; 2,689; 2,511 |
| The same: maximum ms | | Unfinished | 3,183; 3,057; 3,029 |
| `peak-overload`, 4 validators, 32 s: p99 of each 5 s | e756d342 | | Stopped after 130 s; 1,477, 5,584, 4,890, then unfinished; 1,316, 3,605, 1,377, 686, 672, 1,923, 2,985 |
| `ceiling`, 20 s: goodput in thousands at 400, 600, 800 and 1,000 offered | e756d342 | | 366, 340, 226, 243; 375, 401, 273, 287; 367, 338, 248, 198 |

## What it shows

- The rate of the peak is sustained, for 10 s on four validators. Nothing here is a minute long or has 100 machines.
- A frozen region at 100,000 a second delays its banks by 3 s, against 1 s in the simulator at the reference load. It is not traced. The largest bank has about 10 MB a second to move to a standby.
- Beyond the peak the system still degrades: [KB413](bugs/kb413-collapse-beyond-the-ceiling.md).
- **100 processes on one machine got worse.** Both releases saturate it, so a few percent more CPU doubles the wait. With slots of 1 s and a quarter of the rate, one pair of runs had 8.0 cores against 7.4 before these changes:

| Threads of all validators | Cores before | Cores now | Switches a second before | Now |
|---|---|---|---|---|
| `network` | 3.13 | 3.74 | 16,800 | 25,100 |
| `consensus` | 1.55 | 1.61 | 14,900 | 22,500 |
| `jobs` | 0.86 | 1.25 | 3,200 | 4,800 |
| The API's I/O | 0.38 | 0.44 | 3,400 | 5,300 |
| `ledger` | 0.64 | 0.53 | 900 | 1,000 |

  The additional switches are probably the heartbeats, whose interval of 100 ms missed three of ten onsets. The profile is flat: Ed25519 has 21%, and no symbol over 4%. [replica-cost.md](replica-cost.md) has the remedies that were tried.

## Other checks

- `simulate campaign --first-seed 2700000 --seed-count 10000` on 49970d51, after the last change to voting: no seed failed.
- `flood::valid_floods_are_limited_and_stall_nobody` failed once, with `the chain is behind`, while other builds shared its cores. It passed in nine runs on two cores each. The cause is unknown, and the test is unchanged.
