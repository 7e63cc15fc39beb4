# Overload on one machine: 44b1a0bf against 0.5.0 (36e7f6d8)

A virtual machine of 32 AMD EPYC cores and one disk for each series, `cargo build --release --locked --bin delmora`, three alternating runs with random seeds.
Each cell lists runs 1, 2 and 3. No run had a violation.

## Series 1

Each run is the three commands below in turn. Its CPUs waited for the host's for 2,217, 20 and 18 s (0.5.0) and 1,056, 41 and 56 s (44b1a0bf), so **the first pair was contended**.

### Slow fsyncs on all validators: neither build recovers

```sh
printf '[[faults]]\neffect={sync_delay_ms=400}\nvalidators={count="100%%"}\nat="2s"\nduration="10s"\n' > t.toml
delmora bench t.toml --signing bundle --duration 25 --json    # 100 validators, 15,000 a second, drain of 30 s
```

| | 0.5.0 | 44b1a0bf |
|---|---|---|
| p50, s | 17.6; 15.3; 25.3 | 20.6; infinite; 26.8 |
| p99, max and `backlog_cleared_ms` | All infinite | All infinite |
| Unfinished | 19,568; 48,894; 154,254 | 142,195; 187,584; 170,492 |
| Finalized a second | 7,062; 7,363; 6,923 | 8,231; 6,861; 7,373 |
| Longest stall, s | 8.1; 18.6; 12.5 | 13.9; 26.7; 20.6 |
| First block after the fault, ms | 1,600; 2,613; 2,523 | 3,488; 1,610; 1,094 |
| Slots: fast/backup/coin | 10/14/9; 12/7/13; 9/9/12 | 9/13/10; 11/6/12; 13/3/13 |
| Validators' cores | 18.4; 19.7; 19.8 | 18.1; 18.8; 19.3 |
| Mean fsync, ms | 591; 540; 486 | 593; 507; 536 |
| Failovers | 373; 481; 309 | 758; 723; 700 |
| Resubmitted transfers | 287,175; 191,943; 153,909 | 270,230; 392,264; 369,609 |
| Overloaded answers | 99,044; 82,066; 63,832 | 35,776; 414,208; 248,953 |
| `batch_sealed` | 6,135; 8,596; 9,263 | 5,450; 7,526; 7,216 |
| `batch_logged_again` | 17,429; 75,917; 112,883 | 64,446; 89,898; 37,861 |
| `batch_requested` | 4,354; 2,759; 3,710 | 947; 5,631; 1,670 |
| `batch_refused` | 1,582; 2,364; 2,511 | 615; 3,386; 1,187 |
| Of these, for credit | Not reported | 275; 2,265; 350 |
| `reported_isolation` | Under 100 each | 170; 199; 289 |
| `peer_found_silent` | 372; 3,735; 2,826 | 603; 2,063; 1,052 |

### A CPU limit on all validators: both builds recover

The same, with `effect={cpu_percent=10}`. No transfer was unfinished.

| | 0.5.0 | 44b1a0bf |
|---|---|---|
| p50, ms | 9,578; 1,840; 1,778 | 3,173; 2,790; 1,403 |
| p99, ms | 26,770; 8,788; 10,077 | 12,608; 10,331; 8,833 |
| Max, ms | 30,219; 11,439; 10,471 | 13,559; 11,297; 9,672 |
| `backlog_cleared_ms` | 24,686; 7,570; 8,289 | 15,874; 10,453; 5,430 |
| Finalized a second | 8,926; 14,835; 14,636 | 11,709; 14,958; 14,977 |
| Validators' cores | 17.8; 20.2; 20.2 | 19.8; 20.5; 18.1 |
| Mean fsync, ms | 73; 42; 58 | 83; 40; 29 |
| Failovers | 184; 221; 225 | 213; 257; 152 |
| Resubmitted transfers | 37,936; 27,758; 28,904 | 25,353; 30,038; 11,140 |
| `batch_logged_again` | 15,793; 15,215; 17,940 | 479; 1,294; 807 |
| `batch_refused` | 204; 147; 180 | 521; 418; 291 |

### `delmora bench capacity --validators 4 --duration 10`

| | 0.5.0 | 44b1a0bf |
|---|---|---|
| p50, ms | 809; 460; 436 | 435; 445; 414 |
| p99, ms | 3,302; 634; 623 | 624; 635; 594 |
| Max, ms | 3,939; 840; 790 | 717; 795; 648 |
| Finalized a second | 285,480; 299,522; 300,155 | 299,911; 300,255; 300,194 |
| Validators' cores | 6.0; 5.4; 4.7 | 4.7; 5.2; 4.3 |
| Largest RSS, MB | 765; 675; 664 | 642; 669; 651 |

## Series 2: `delmora bench healthy --signing bundle --duration 20`

No transfer was unfinished, and every slot took the fast path.

| | 0.5.0 | 44b1a0bf |
|---|---|---|
| p50, ms | 444; 430; 429 | 434; 423; 425 |
| p99, ms | 637; 603; 599 | 607; 592; 592 |
| Max, ms | 964; 833; 910 | 881; 888; 880 |
| Finalized a second | 14,971; 15,021; 14,966 | 15,004; 15,008; 14,973 |
| Validators' cores | 19.6; 18.7; 18.6 | 19.1; 18.2; 18.6 |
| Failovers | 6; 0; 0 | 1; 0; 0 |
| Waits for the host's CPUs, s | 1.0; 1.4; 0.5 | 6.0; 0.4; 0.6 |

## Limits

The cause of the failure to recover is not isolated. The disk was not sampled, and the mean fsync covers the whole run, with the fault's 10 s. All validators share one disk, so the result may not hold on separate machines.
The ranges of unfinished transfers and of stalls overlap between the builds; those of failovers and `reported_isolation` do not. The additional failovers may be a cause or an effect.
`fallback-storm`, `gray-failure` and `laggards` were not run.
