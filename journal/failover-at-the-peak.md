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

The standby must prove its slot, and the active validator has 150 ms to reach it. The open transfers move too, since the standby has their receipts.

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

## Results

RESULTS

### In the simulator

One run each, with other changes of the same day to the core. `gray-failure` has a maximum of 1,410, and 1,428 with central leaders, against 1,600. Which change removed the regression was not separated.

**`slow-disks` still misses:** 191 of 200 banks have a p99 of at most 700 ms, and the worst 901. The five that are over 710 each had one batch that missed its slot; the p99 of such a small bank is its maximum over the 5 s that count.
No bank was on a slow validator. Staying in the region and central leaders were the two remedies, which took the banks over 700 from 33 to 9.

`transfer-flooder,false-demand,silent-relay,abstainer,premature-timeouts,leader-only-origin` at 16 validators has a settled p99 of either about 1.1 s or 1.5 to 1.7 s. Of seven seeds, two had the second without these changes and three with them. The cause of the two modes was not traced.
