# KB14: a lookup of old receipts failed on every attempt

- **Found by** a model tester.
- **Symptom.** On a disk of 20 MB/s, a lookup of 120 transfers in 120 full blocks got 503 after 10 s, each time.
- **Cause.** All blocks of a request shared one timeout, and a failed or cancelled request discarded what it had read.
- **Fix.** A lookup's timeout starts again with each block that it completes. A request that has run for 0.5 s also puts the paths that it reads into a cache of 4 MiB, so a client that times out first finds them at its retry.
- **Rejected.** Partial results with `overloaded`: released clients treat that status in a lookup as an invalid response, and they time out before the validator would send it.
- **Limit.** A retry still reads each slot's summary and proof. The cache is shared, so other clients' slow requests can evict a retry's entries.
- **Tests.** `slow_lookups` in `delmora-api`.
- **Cost.** Up to 4 MiB, charged to the clients' memory. A lookup lasts as long as its client waits.
- **Result.** The tester's case passes at the first attempt, after 15.7 s.

## A halt's backlog with slow WAL writes

With each write and fsync delayed by 250 ms, a model tester's script reported a backlog after 85 and 101 s. It waits for fewer than three pending blocks, but these disks keep 9 to 11 pending without any halt.
A copy that waits for the level before the halt saw the backlog fall steadily, and clear after 72 s. Full blocks would need 20 s.

**A limit: the capacity falls to about 40%.** A block waits for three fsyncs in a row, those of its proposal, prepare votes and commit votes. The credit (D7) allows six blocks in that time, and the chain made 2.9 slots a second. The load of 32% leaves little for the backlog, and a higher one never clears it.

Goodput in percent of the nominal capacity, in `bench halt --outage-s 20 --duration-s 100 --validators 7 --max-block-bytes 400000 --fsync-delay-ms 1400`, one run each:

| Variant | `--rate 2400` | `--rate 3400` |
|---|---|---|
| Without a halt | 30.2, the whole load | 35.1 |
| With the halt | 34.9; 7,225 unfinished | 27.6 |
| The tester's suggestion: a slot waits 700 ms longer for its predecessor's proposal | 34.7; 12,317 unfinished | 42.7 |

The suggestion fills the blocks but makes fewer of them, and clears neither backlog, so it is not merged. A larger credit and more active slots were not measured; the pool's memory grows with both. The first column is a known miss.

The backlog clears once the load is below that capacity. In these runs the load ends, and the disks stay slow. The script's load ends 30 s after the halt.

| Run | Result |
|---|---|
| The script, seven processes, delays of 250 ms, 32% and 60% load | Nothing is pending 45 and 93 s after the halt |
| The same with 1,000 ms and 10% | After 99 s |
| The second column, with `--drain-timeout-s 900` | All 348,239 transfers are finalized, the slowest after 161 s |

`the_backlog_of_a_halt_clears_on_slow_disks_after_the_load` asserts that.

## A credit that covers the disks

The credit now grows by three fsyncs beyond 100 ms each, by at most 90%, which pools of release 0.5.0 accept. It uses the lower of the own typical fsync and the fastest watched peer's, so faulty peers cannot raise it.
`bench healthy --validators 7 --duration-s 60 --rate 7500 --max-block-bytes 400000 --even-leaders`, goodput in percent of full blocks, seeds 1 to 4:

| `--fsync-delay-ms` | Before | After |
|---|---|---|
| 500 | 87, 91, 92, 91 | 95, 90, 95, 94 |
| 750 | 38, 58, 54, 55 | 51, 77, 79, 62 |

Some seeds lose 10 s to a coin view at the start, so `the_credit_covers_the_latency_of_slow_disks` checks the mean of three: about 69% against 60% without the raise. Blocks of 100 kB gained only 3 points.
With 1,400 ms nothing changes (35% and 37%): a slot then takes longer than the eight active ones last. Blocks over 2 MB get no raise. Real disks were not measured.

## Deadlines that include the fsyncs

The mean of three seeds was a weaker test, and hid a fault: seed 2 had fallen to 58%. Its first views failed, because no deadline included the disks; honest leaders then became suspects, and L5 followed.
With [deadlines that include them](kb950-slow-fsyncs-on-one-disk.md), seeds 1 to 3 have 81, 76 and 80%, and the test has its seed 2 and its limit again. One more fsync in each deadline gave 75, 81 and 75%.
The halt with fsyncs of 1,400 ms now clears, with a maximum of 62 s, and is no known miss any more.
