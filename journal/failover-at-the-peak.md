# Failover at the peak

## Problem

When a region froze at 100,000 transfers a second, the slowest took 3.0 to 3.2 s on seven validators, and 4,050 ms on 100 machines. The target is 2 s, and the reference load needs 1 s.
On 100 machines at 300,000 a second, banks also stayed for 8 s on validators that had fallen behind.

## The trace

`RUST_LOG=delmora_client::submitter=trace delmora bench peak-region-outage --validators 7 --banks 1000 --duration 20`, on 16 cores that other work shared. The bank is the largest, with 23,000 transfers or 9.3 MB a second.
Times are ms after the freeze, one run each.

| Phase | Before | After |
|---|---|---|
| The oldest transfer without a receipt is sent | -362 | -230 |
| The first unanswered probe, after the next seal | 152 | 186 |
| The standbys are asked for their status | Never | 288, and 354 |
| A standby proves three more slots | 997 | Not needed |
| A standby reports the validator as unresponsive | | 421 |
| The bank moves | 2,319, with 24 MB open | 428, with 6 MB |
| Receipts of the transfers that were already final | 2,686 to 2,949 | 517 to 597 |
| Receipts of the others | 3,292 to 3,735 | 1,138 to 1,153 |

The standby's connection and TLS session were open, its window refused nothing, and the frozen standby of the same region delayed nothing. The link proxy hides TCP's slow start, which is measured below.

**The cause** was the silence timeout. It allowed 100 ms for each open MB, and was computed again at each poll, so it receded as fast as the clock for a bank of 10 MB a second. The stall rule then moved the bank, after a grace period of the same kind.

**The limit** (calculated). Validators find a peer silent after about 350 ms. The resend takes 32 ms, waits up to 250 ms for a seal, which is 100 ms before its slot, and that slot and the receipt take 390 ms without us-east: 870 to 1,120 ms, plus the transfer's age at the freeze.

## The changes

Each figure is the longest latency on the virtual clock of `tests/failover`, in ms, without and with that one change, unless it says otherwise.

| Cause | Change | Gain |
|---|---|---|
| The timeout receded | It counts only the bytes that were open at the probe | At 10 MB/s in a halt, the bank moves within 1 s instead of not at all |
| That is still 500 ms at 10 MB/s, and 3 s at 60 | After 100 ms of silence a large bank asks its standbys whether they hear the validator, by the existing `health.unresponsive`. A validator publishes a new silence at once, instead of within 250 ms | 1,305 to at most 1,100, also at 60 MB/s |
| A receipt that arrived after a probe was sent ended the silence, and the open probe prevented the next for 2 s | The silence restarts at that receipt | 1,305 to at most 1,000. Small banks of the trace took 1,874 |
| Canaries went to standbys that had frozen with the region, or had just returned | A standby must first answer a new probe, at the tip | Up to 2,200 in the trace, and no such canary after |
| A validator that is behind still answers and shows progress | See below | 3,005 to at most 1,400, if it needs two intervals a slot |
| A bank without recent receipts took a home that was 20 slots behind for current | It compares the home's slot with the active validator's | The home's lag, to nothing |
| Each bank replaced its connections to frozen validators every 2 s. At the return, a machine with 1,250 banks used 5.5 cores instead of 2.4, and retransmitted 14,000 segments in a second | The overdue probe stays open, and shows the recovery. A search for a replacement reconnects at once, and otherwise 64 s do | No handshake at the return. If that connection is lost silently, the bank returns home up to 64 s late |
| After a slow disk, banks left their region, as after a cut | Only isolation penalizes the region | Simulator, `slow-disks`: settled p50 513 to 488, p99 687 to 676, worst bank 925 to 827 |
| TCP's slow start at the standby | See below | |

A shorter timeout for all large banks was rejected on paper. Their probes are late whenever the API's threads are short of CPU time, and each false alarm resends megabytes to a saturated network. Heartbeats run at a higher priority, so a standby can tell the two apart.
A faulty standby can only shorten the wait for a validator that has been silent for 100 ms, which is a small bank's timeout anyway. The simulator's banks do not ask, since no bank of the reference load has a MB open.

### A validator that is behind

| Option | Verdict |
|---|---|
| It states an impairment | Not built. It is about 400 ms sooner (calculated), but needs its peers' fresh slots to tell its own lag from the network's. Each change of that state also ends all open requests, which are then resent |
| Canaries, as before | They need a latency of 1 s, a canary and a further transfer, and then leave the open transfers for up to four stall timeouts |
| While a transfer is late, the client compares slots (chosen) | It sees the whole path, works with release 0.4.0, and moves nothing if all validators are slow. It costs up to four probes a second at each standby, falling to one in 2 s: a third more probes under the simulator's floods |

The standby must prove its slot, and the active validator has 150 ms to reach it. A small bank's open transfers move too. A large bank's did at first, which was wrong: see [damping](#damping).

### Slow start

One socket pair with the client's options, over `packet_path.py` with a round trip of 64 ms and 1,500-byte packets. The figures are ms beyond propagation, one run each.

| Earlier padding | 100 kB | 700 kB | 2 MB | 8 MB |
|---|---|---|---|---|
| None | 160 | 339 | 439 | 594 |
| 300 kB | 16 | 117 | 203 | 362 |
| 1 MB | 11 | 37 | 114 | 984, probably after a loss |
| 1 MB, and then 33 s with only probes | 11 | 38 | 122 | 319 |
| 4 MB | 2 | 9 | 24 | 188 |

So a bank sends each distant standby one second of its load, once. A model had estimated slow start at 57 ms. Sending real transfers instead would delay them by a slot. The padding is what the link has just carried on time, so a slow uplink gets none. Without BBR the kernel discards the window again.

Four validators without delays, a bank of 800 kB a second whose standbys are behind that link, and a freeze of its home. The two clients alternate:

| ms | Maximum | p99 |
|---|---|---|
| Without padding | 832, 696, 898 | 763, 656, 855 |
| With it | 471, 471, 465 | 425, 438, 424 |

## Damping

With the changes above, `peak-burst` collapsed on 100 machines that lost 0.6 cores to steal at the median: 724 moves resubmitted 1.6 million transfers, and 25% of the blocks' bytes were repeats, against 2.7% before on quieter machines.
Repeats slowed execution, which made validators late and unequal, which moved more banks. The records do not say which rule moved them. The lag rule and the shorter silence both resent a large bank's whole backlog from a validator that went on to seal it.

So a move and a resend are separate again, for banks with 64 KiB open:

| Rule | On the virtual clock at 10 MB/s, resubmitted without and with it |
|---|---|
| A lagging or slow validator keeps its transfers for 2 s, and longer while it finalizes them. No move for lag goes to a standby that is three slots late itself | All validators late by 0.8 to 3.5 s: 24, 17 and 15% to 0 |
| A silent one keeps 1 MiB or more for 250 ms, which its next response extends | Ten pauses of 450 ms: 18% to 0. A real freeze takes 250 ms longer |
| After a resend that proved needless, that is 600 ms, for 8 to 64 s | Ten pauses of 900 ms: 16% to 5%, with the rule above |
| While the new validator is late too and the old one has failed no probe, resends follow at 1 MB a second | Only on real processes, below |

Fetching the receipts by lookups before any resend was not built. It would cut a large bank's wait at a lagging validator from 2 to 3 s to about 1.3 s (calculated).

Seven validators at 200,000 a second, of which a rotating pair has 22% of two cores. That exceeds their capacity, so every run collapses. One run each, with other changes between the pairs:

| Client | Load, s | Finalized a second | Resubmitted, millions |
|---|---|---|---|
| No damping | 16 | 87,629 | 2.1 |
| The first three rules | 16 | 99,700 | 1.4 |
| The same | 12 | 115,250 | 0.90 |
| All four | 12 | 130,858 | 0.82 |

The remaining resends were not traced. They probably leave validators whose API has answered no probe for 2 s.

**A failure:** deferring the resends after every stall in a late chain gave a censoring validator 2 s more. The flood attack below, with seed 7, went from a maximum of 9,736 to 11,105 ms. Now the stalled validator must also be behind.

## Results

`peak-region-outage --validators 7 --banks 1000 --duration 20 --warmup 4`, on 16 cores of a busy machine, in ms. The first five rows alternate. The new build also has that day's changes to the validators. No run had a violation.

| Build | p99 during the freeze | p99 from 2 s after the onset | Maximum |
|---|---|---|---|
| New | 1,142 | 2,174 | 2,750 |
| Old | 2,401 | 1,298 | 3,076 |
| New | 1,003 | 2,476 | 3,358 |
| Old | 2,415 | 1,468 | 2,845 |
| New | 1,127 | 2,903 | 3,252 |
| New, traced | 928 | 1,057 | 1,300 |
| New, with `central_leaders = false`, twice | 1,025; 1,032 | 1,084; 1,169 | 1,510; 1,476 |
| New, a few commits earlier, traced | 984 | 1,149 | 1,465 |

**The onset meets its 2 s:** its slowest transfer took 1,220 and 1,396 ms in the two traced runs. While the region is frozen, the p99 settles at 690 to 840.

**The return does not meet its targets.** For about 2 s after it, all banks wait 1.0 to 1.3 s, since slots are late by up to 400 ms while the region catches up on the same cores. That alone puts the p99 from 2 s after the onset over 850.
The maxima of the first three new runs came later still, from stalls of the chain of 1.1 to 2.3 s. One had seven coin views after 391 timeouts for chain quality, one fsyncs of up to a second, and one a leader without a valid block. The test suite and two simulations ran on other cores during the alternating runs.
Their causes were not traced, and whether central leaders, which start at about that time, contribute is open.

### In the simulator

One run each with `--machine-costs`, and with that day's changes to the core, in ms:

| Scenario | Figure | Target |
|---|---|---|
| `region-outage`: maximum; settled p99; stall | 1,054; **728**; **646** | 1,200; 650; 500 |
| `max-faults`: maximum; p99 | 1,096; **854** | 1,300; 850 |
| `gray-failure`: maximum | 1,427 | 1,500 |
| `slow-disks`: the worst bank's p99 | **926** | 700 |

`gray-failure` had 1,600 before, and 1,410 before central leaders. Which change removed that regression was not separated.

**`slow-disks` still misses.** In an earlier run 191 of 200 banks had a p99 of at most 700 ms, and the worst 901. The four worst each had one request that missed its slot; the p99 of such a small bank is its maximum over the 5 s that count.
None of the four was on a slow validator. Staying in the region and central leaders were the two remedies, which took the banks over 700 from 33 to 9.

`transfer-flooder,false-demand,silent-relay,abstainer,premature-timeouts,leader-only-origin` at 16 validators has a settled p99 of either about 1.1 s or 1.5 to 1.7 s. Of seven seeds, two had the second without these changes and three with them. The cause of the two modes was not traced.
