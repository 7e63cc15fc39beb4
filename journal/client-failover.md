# Client failover

## Problem

1. Twice, the largest bank had a 6 to 7 s tail after its region froze; the usual maximum is 2.2 to 3.0 s.
2. On a saturated machine (100 validators, `healthy`, 10 s) the clients failed over 79 times and resubmitted
   14,388 transfers although no validator had failed.

## Causes found by reading the monitor

The tail was not reproduced, so the first two are sufficient causes and not proven ones.

| Defect | Effect | Change |
|---|---|---|
| `silence_count` rose on timeouts at start-up, when no receipt can exist, and only a later failure reset it | Probe timeouts up to 8 times longer for good: 2.4 s or more at home, 8 s at a replacement | It rises only while transfers wait, and the next receipt resets it |
| The round trip was a mean that began with the handshakes | Up to 2 s more until further probes corrected it | The minimum, and a second probe at once |
| One probe timeout of 300 ms closed the connection | Any pause of the machine moved the backlog to a validator that was as slow | The probe stays open during the search, and any answer cancels the failover. The active validator gets twice the time that the replacement took |
| A wait of 1 s started a survey of four witnesses | 200 banks opened 800 TLS connections and sent 2,500 probes a second (calculated), exactly when the network was slow | A survey also needs 750 ms without a new slot |
| Six candidates were contacted at once | Six handshakes for each suspicion | Three, and three more after 400 ms |
| The 200 ms probe interval was shorter than a slot | About one probe a bank and slot, each with 99 peers in JSON | Probes start once a transfer has waited 500 ms, and use `peers=false` |

A longer fixed timeout was rejected on paper: it comes straight out of the 3 s bound, and saturation has no upper limit.

## The cause of the tail

After those changes the tail appeared again on 100 machines: 4.0 s at most, with the oldest transfers finishing last. Blocks showed that the largest bank got only about 1.3 MB/s through
its new connection, and HTTP/2 shared that between the backlog and new requests. The limit was the kernel's receive buffer autotuning. 1.5 MB over a new connection with a 64 ms round trip
and 60,000-byte packets took 720 and 420 ms, and 270 and 280 ms with the buffer grown in advance.

With that on the API, the client and the peer links, the maximum fell from 4,033 ms to 1,779 and 1,835 ms. The p99 of `full-blocks` fell from 855 to 574 ms, because its first seconds no longer built a backlog.
The same binary also stopped using huge pages.

## One state machine

With three endpoints, the monitor never left two partitioned validators, because it wanted two witnesses. It waited 6 s at a validator that hears but is not heard, stayed at one that fell 24 s
behind, and delayed all of a bank's transfers for each retry of one. Its two tasks could be tested only in real time.

`Failover` replaces it. A timeout only starts a search, and the client moves when a standby answers or supplies a chain proof. A proof needs no second witness, and a liar cannot fake one in a halt.

### Faster detection or hedging

- **Probe:** one status request 15 ms after each seal that holds a transfer. An answer shows that the batch has left; silence is known before the next seal elsewhere.
- **Hedge:** no such probe. A transfer that has waited 600 ms is copied to another region, unless the oldest has waited 2 s.

In the simulator: 100 validators, 15,000 transfers a second, before origins suppressed repeats. Three figures are seeds 1, 4 and 6. The simulator has no TCP slow start.

| Case | Probe | Hedge |
|---|---|---|
| Healthy: p99 ms; probes in 16 s; repeats | 534; 16,347; 0% | 535; 4,741; 1.8% |
| us-east freezes: maximum ms | 1,015, 1,087, 1,229 | 1,092, 1,089, 1,290 |
| Transfers sent again | 3,400 to 4,000 | 47,500 to 52,500 |
| Its outbound links are cut: maximum ms | 1,801, 1,500, 1,792 | 2,042, 1,564, 1,780 |
| p99 ms | 1,464, 1,194, 1,442 | 1,080, 1,070, 1,109 |
| Its inbound links are cut: maximum ms | 1,318, 1,315, 1,364 | 2,442, 2,389, 2,101 |
| A 10 s halt: backlog cleared ms; repeats | 3,621; 0.1% | 4,707; 13.2% |
| Coin views only, 31 validators: repeats | 2.3% | 43.7% |

Probing is the default. A hedge cannot start before the healthy p99, which is later than a probe times out, and it adds load exactly when the network is slow. With 16 real validators
on a saturated machine (load average 37 to 88), one `region-outage` run each had a p99 of 3.4 s with probes and 40 s with hedges.

### What failed

- Resubmitting the open transfers as one request cost a whole slot: 1,056 ms against 805 on the virtual clock. A response waits for its slowest transfer, so the old request boundaries are now kept.
- A status cannot show that an unheard validator has recovered. Returning with all transfers would repeat the onset, so one transfer tests it first.
- Rejected on paper: hedging one transfer and moving only on its receipt. It takes two latencies after the timeout, over 2 s.
- If only one of ten endpoints is connected, finding it takes up to 9 s: the standbys rotate every 2 s, and a long search resembles a halt.

## A budget for moves

With 100 validators on one saturated machine without AVX-512, three runs of 20 s had 563 to 901 failovers and up to 1.2 million resubmitted transfers, where the
version 1 client had 37 to 133. Some standby always looks better for a moment, and every move resends all open transfers to a network that is already too slow.

Once a client has tried each of its validators without a timely result, it now stays for 4 s, and twice as long after each further move, up to 32 s. A failed request
still moves it at once. The first version reset the count at any timely result, and still moved 15 times a minute in the test. It is now reset after 3 s without a late transfer.

## One policy, by comparison and with a retry budget

The sections above describe commit `5109e75`, which also has the hedged strategy.

### Problem

- Submissions, reads, block streams and statements each had their own retry rules, with five backoff formulas. Python had a sixth policy, which copied a halted chain's backlog to every validator.
- Past saturation, banks resubmitted 40 to 85% of their transfers: every move resent all open ones.
- Banks stayed on a validator that took 1.0 to 1.2 s, and a skipped request waited 5.5 s, because the thresholds were fixed.

### Design

A move and a resubmission are now separate. Moving new transfers adds no load, so it may follow weak evidence. A resubmission does, so it is charged to a budget.

- The failure kinds are unresponsive and stalled. The rules for lagging validators and overdue transfers are replaced by two comparisons: a **trial** of one new transfer at a standby, and a **copy** of a request that newer ones have passed.
- Both are off for twice the length of a halt, or until transfers have been on time for 3 s.
- One `Backoff` gives every growing delay, and one `Ranking` orders the endpoints of submissions, reads and streams.
- Hedging is removed: it lost in every case above but one, and the copy covers lost batches with evidence.

The code did not shrink: 2,604 lines became about 2,850, since the budget and the comparisons outweigh what they replace.

### Each change by itself

`simulate bench` with 31 validators, 15,000 transfers a second and a prototype of the bounded pipeline. One run each, in ms; differences under 15% mean little.
Each row but the first two switches one rule off. The attack is `leader-only-origin,silent-relay,abstainer,premature-timeouts`, paired, seed 2, over all banks from 10 s on.
The other cases have a CPU factor of 3 and 300 Mbit/s, except saturation: a factor of 20, and 38,000 a second for 15 s.

| Client | Attack: p99; maximum | Saturation: resubmitted transfers | 20 s halt: resubmitted; cleared | `slow-origin`: p99 |
|---|---|---|---|---|
| `5109e75` | 2,150; 10,492 | 1,204,399 | 374; 5,947 | 641 |
| New | 1,517; 5,218 | 127,220 | 0; 5,933 | 635 |
| No copies | 3,877 unfinished | | | |
| No return backoff | 2,665; 7,069 | | | |
| No trials | 1,458; 4,769 | | | 688 |
| No budget | 1,517; 5,218 | 756,405 | | |
| Comparisons also after a halt | | | 70,723; not cleared | |

With seed 3 the attack's p99 fell from 3,520 to 1,434. With resending banks the halt cleared in 7.0 s instead of 8.2. Trials matter for a slow disk, which only the virtual-clock test covers.

With 100 validators on that prototype, the maximum of `region-outage` went from 1,158 to 1,171, that of a cut of a region's outbound links from 2,431 to 2,344, and the p99 of `slow-origin` from 739 to 634.
**The attack got worse there:** the chain fell behind with both clients, and the median was 3.0 s instead of 1.3 s. That was not diagnosed. On the rewritten pipeline the new client has a p99 of 1,753 and a maximum of 6,634.

The outbound cut still misses its 2 s. Banks move 1.2 s after their oldest transfer, because the proof of three more slots is late: the region's leaders have failed too. The transfers then need over 1 s in a chain that is still replacing those leaders.

### What failed

- **Returning after one good trial.** A validator that loses some batches passes most trials: 200 banks returned about 280 times in 27 s. After a lost comparison they now stay away for 16 to 256 s, unless the home validator wins one.
- **Refunds for every timely resubmission.** A fresh origin has credit of its own, so copies were timely and a whole backlog followed: 243,239 transfers in the last row's case. No refunds after a comparison starved the banks of Byzantine origins, with a maximum of 16.9 s. Only transfers younger than 6 s are refunded there now.
- **Copying part of a backlog.** The last row's halt did not clear although few transfers were copied. Probably the origins then split the backlog by hash, and the first defers transfers that the second never got.
- **Counting `Retry-After` from the response.** A response with receipts arrives seconds after its refusals, so the pauses overlapped. It now counts from a slot after the request. With a rough model of early refusal, goodput in `saturation` rose from 82 to 88% of its peak, together with restarting a refused transfer's wait.
- Half the margin for copies, and ignoring halts under 1.5 s, changed nothing beyond the noise.

### An attack that this policy did not handle

`repeat-flooder,silent-relay,abstainer,premature-timeouts`, paired, with 31 validators, 4,500 transfers a second, 600 kB blocks and machine costs, leaves 24 transfers unfinished 10 s after the load, at a p99 of 2,455.
Honest homes have 1,325. The budget is not the cause. A stall counts as a halt until the first proof arrives, which suspends the comparisons, and slow results raise the stall timeout to 6 s.

| Attempt | Unfinished; p99 | Why it was not kept |
|---|---|---|
| Copies while the backoff between moves runs | 60; 3,572 | No gain |
| A halt's length counts from the first request for a proof | 72; 3,779 | No gain |
| The same, and only after a slot without a proof | 0; 1,902 | Short halts cause resubmissions in two tests, and another attack rose from 1,525 to 2,079 |

A signal of the chain's spare capacity, such as proved block sizes, would replace the guess from a halt's length.

### Two tails on real machines

- **6.5 s after a halt.** It was not reproduced. The old client's 5.5 s wait cannot be the only cause: the testbed's banks also resend after 2 and 4 s, through other clients. Their third resend reaches the home validator after 6 s, which fits the figure.
- **700 ms after rolling restarts.** On the virtual clock the client is back at its home validator 6 s after the last restart, with the healthy latency. Nothing points to the client.

## Attributing a delay to the right validator

### Problem

Under `transfer-flooder`, banks with an honest home had a p99 of 683 ms, and all banks 9,869. Traces of every request of the slowest banks showed them alternating between their two Byzantine validators.

| Cause | Change (`75b9ee0`) |
|---|---|
| An honest origin defers a copy while the first origin's batch is pooled (D10). The client counted that as a skip, and the original's late receipt as a win for a third validator | Only a transfer's first attempt measures a validator, as in Karn's algorithm |
| Every validator that had failed once had the same penalty, so the nearest won each search | One ranking for stalls and copies: a faster trial, not holding the transfer, a fault score, the region |
| A burst of late receipts raised the stall timeout to 6 s | The sample is the newest finalized transfer, and a faster trial lowers the estimate |
| Two moves between the Byzantine validators started the backoff between moves, which blocked the third | That backoff applies only after silence |
| A trial won whenever the chain sped up | It must also beat the next transfer at the active validator |
| Every stall counted as a halt until its first proof, which suspended copies | Only a proof that takes over a slot does. The wait after a halt is counted in slots |
| After a stall, one timely trial returned the bank to its home | The return backoff applies to stalls too |
| A standby that failed one probe got no trial for 10 s | It is probed every second |
| An exhausted budget released one request in 4 s, often one transfer | It regains 4 KiB |
| Only the older part of a skipped request was copied | The transfers of one slot go together |
| In `gray-failure`, the late receipt of the last slot before the cut restarted the largest bank's stall, which cost 720 ms | A receipt of that slot does not end a stall |

### Results

The commands of `check-targets`, in ms. The second and third columns differ only in the client, though the third has its variants from before the last simplifications. The fourth, `69629cf`, also has that day's changes to the core.

| Case | Before | New client | `69629cf` |
|---|---|---|---|
| `transfer-flooder`: p99; maximum | 9,869; 22 unfinished | 718; 7,014 | 730; 7,047 |
| `pool-flooder`: p99 | 1,885 | 817 | 1,047 |
| `stalling-leader` with `leader-only-origin`: p99; maximum | 2,484; 9,615 | 1,455; 5,000 | 1,332; 3,590 |
| `leader-only-origin` at 100 validators: p99; that of honest homes | 1,860; 1,769 | 1,690; 1,661 | 1,598; 1,527 |
| `gray-failure`: maximum | 2,572 | 1,921 | 1,912 |
| `retry-storm` at 31 validators: repeats; resubmitted | 3.1%; 0 | 2.8%; 0 | 2.5%; 0 |
| `saturation`: resubmitted | 138,806 | 151,124 | 199,146 |
| `overload` at 13 validators: resubmitted | 18,561 | 37,646 | 29,813 |

The rise in the last row was not diagnosed. Goodput did not change there.

`repeat-flooder` varies too much for one seed. With the same core, seeds 1 to 6:

| Client | p99 | Unfinished |
|---|---|---|
| Before | 4,588, 10,261, 4,021, 3,890, infinite, 2,649 | 65, 940, 205, 24, 3,911, 156 |
| New | 10,928, 10,795, 1,820, 1,550, infinite, 1,400 | 368, 0, 0, 0, 844, 0 |
| `69629cf`, with a newer core | 1,846, 1,945, 1,562, 1,921, infinite, 2,021 | 0, 0, 0, 0, 3,837, 0 |

The chain itself stalls for up to 4 s in the bad seeds, also when no bank resubmits in the first 8 s. In seed 5 resubmissions are too late to be refunded, so a backlog stays at a Byzantine validator that still answers.

### The steps

The changes were measured cumulatively, not each by itself. Three figures are seeds 1 to 3.

| Step | `transfer-flooder`: p99 | `stalling-leader`: p99 |
|---|---|---|
| Before | 9,869, 693, 6,078 | 2,484, 1,569, 1,577 |
| First attempts, the fault score, the return backoff, the budget | 9,384 | 1,494 |
| The wait in slots, and a failed trial counts against a validator | 747 | 1,495, 1,578 |
| Trials lower the timeout | 733, 4,251 | 1,533, 1,589, 1,446 |
| Holders, no backoff after stalls, probes of failed standbys | 725, 690, 705 | 1,490, 2,493, 2,390 |
| Whole copies, and a failed trial adds no score | 736, 683, 712 | 1,450, 1,552, 1,547 |

### What failed

- **The least recently faulty standby instead of a score.** One false stall ranks the honest validator last: the maxima of four seeds were 9.5 s to infinite, against 6.0 to 9.8 s.
- **Moving after a skip only to a lower score.** No better than always moving.
- **A return backoff after a failed trial.** A small bank then stayed away from a recovered home for over 20 s.
- **A refund at each move.** It raised resubmissions past saturation to 25%.
- Half the margin for copies, a slower drain of the score and unconditional refunds of timely results changed nothing beyond the noise.

The maximum of `transfer-flooder` is the core's: while blocks are full, an origin defers a copy for up to 64 slots. Releasing it whenever the chain is on time gave 4.4 to 6.1 s in five seeds, against 8.6 s to infinite.

The p99 of `region-outage` is not the client's either. It is 737 for the banks that moved, and 710 for those whose home is live. A traced bank moved 260 ms after the onset.

### Requests on a broken connection

With real partitions, banks that knew two frozen validators and one that was cut off still had transfers open 14 s after the heal. On the virtual clock they took 23.9 s: the backlog had gone to a frozen validator,
the budget released 3 s of it, and late results earned no refund. The budget now withholds only requests whose validator has answered every probe since (`69629cf`), and that case takes under 5 s.
Also exempting every resubmission to the same validator raised resubmissions past saturation to 57%.

## One flow control

### Problem

The client guessed its validator's capacity twice: with a congestion window that shrank on `overloaded`, and with a retry budget. Neither told a bank's own backlog from a faulty validator.
So a large bank at a saturated validator always found a faster standby, moved, and sent its transfers again (KB15). Validators now state a window, their progress and their impairment.

### Design

| Rule | What it replaces | What bounds a liar |
|---|---|---|
| The open bytes follow the stated window, or 4 MiB without one | The congestion window | A blocked bank moves to a window four times as large, after 1.5 s, or 20 s in a saturated chain |
| A bank with 256 KiB or more in a half-full window allows 500 ms more silence. If its canary takes over 1.5 s, the chain is *saturated*, and it stays | Nothing | A standby four times as fast |
| A request stays with a validator that was left while that finalizes *earlier* requests. One that it has skipped goes at once | The retry budget and its three kinds of refund | Four stall timeouts |
| A rising `decided_slot` restarts the stall timeout | Nothing | 2 s without a receipt |
| An impaired validator is left for a standby that is not, by a probe that is sent 100 ms later | A stall and a proof of three slots | A standby that has just recovered does not count, so the end of a halt moves nothing either |

`uplink.rs` stays: no validator sees a bank's slow link, and an idle one states a large window. `send_schedule.rs` times requests for seals, which is no flow control.
The module has about as many lines as before, since impairment and progress are new.

### What failed

- **Trusting the absence of `Delmora-Impaired`.** A test's proxy dropped the header, as release 0.4.0 does, and a transfer moved in a halt. Such a standby must now show a later slot. Requiring that of all standbys delays the move while the cut leaders fail: the simulator's `gray-failure` had a maximum of 1,667 ms with that rule and 1,600 without it, one run each at 100 validators. An earlier tree had 1,411, and the rest of that rise was not traced.
- **A pause of one slot after each refusal,** as the wire rules suggest. Three refusals then equal the stall timeout. With nothing open, the pause starts at 25 ms.
- **Validators that state no window** have lost the budget's protection. In the simulator's `saturation` with such validators, 280,727 transfers were resubmitted instead of 149,588, at a goodput of 85.0 instead of 85.7%.
  `failovers_past_saturation_resubmit_a_bounded_share` now needs its model validators to state a window; without one, 13,082 are resubmitted where it allows 1,140. That concerns release 0.4.0 during an upgrade.

### A backlog, or a faulty validator

A validator that delays a bank's batches cuts its window exactly as a saturated one does. One simulator run each, in ms: `saturation` with seven validators for 20 s, and the settled p99 of three attacks of `check-targets`.

| Rule for a full window | Resubmitted in `saturation`; goodput | `slow-origin` | `repeat-flooder`, seeds 1 and 5 | `transfer-flooder`, seed 7 |
|---|---|---|---|---|
| The retry budget, with the earlier validators | 77,389; 86.0% | | 1,855; 1,002 | |
| No canary below 4 s; a larger window after 8 s | 31,494; 89.8% | 1,889 | | |
| Canaries always; a larger window after 1.5 s, and a slow start there | 85,218; 86.5% | 607 | 1,568; 1,649 (no slow start) | 2,569 |
| It stays unless the canary takes under 750 ms | 2,402; 89.8% | 1,165 | 7,115; 1,912 | 8,763 |
| Unless it takes under 1.5 s | 16,405; 89.8% | 607 | 1,598; 2,231 | 3,739 |
| The same, only with 256 KiB open (chosen) | 4,504; 89.0% | | 1,619; 1,352 | 2,209 |

Under attack the window collapses to under 100 kB, and so little is cheap to move. So a large bank still moves while its validator shows progress, but only if a canary shows spare capacity, and without its open transfers.

### One bank at 210,000 a second

`peak-burst --validators 4 --rate 300000 --banks 2 --duration 8`, on a machine at a load average of 130. Five of nine runs had a p99 of 705 to 858 ms, and one 1,995. Three, with less CPU time, finalized only 161,000 to 242,000 a second.

- In one of those three that was traced, a fast canary cut the stall timeout to 770 ms, and a gap between receipts then resent the whole backlog; the three resubmitted 80,000 to 580,000 transfers, refused ones included. A canary no longer lowers a backlogged bank's timeout. **That gain is not measured:** the later runs did not saturate.
- In the run of 1,995 ms, 47,000 transfers were copied at once as skipped, and were already final. The retry budget had bounded that. Copies are now limited to 256 kB a slot.

### Traced onsets

Sixteen real validators and 48 banks on four contended cores, 3,000 transfers a second, with the failure detector. `RUST_LOG=delmora_client=trace` logs each request.
`region-outage` had maxima of 892, 1,132, 921, 949, 894 and 867 ms, and `gray-failure` 1,434 and 1,451.

| ms | The transfer of 1,132 ms |
|---|---|
| 0 | It is sent at the last time for a seal, and apparently misses it |
| 15 | The probe for that seal is answered. The validator freezes before the next, at 250 |
| 396 | The next probe, after 375 ms of silence. The other banks of the region had probed at about 265 |
| 436, 501 | The standbys are probed, one answers, and the bank moves |
| 570 | Its earlier transfers, which were final, have their receipts: 69 ms at a round trip of 64 |
| 1,120 | The receipt, after a normal latency without the region |

So such a request is now followed by a probe after both seals. The slowest transfer of another run, 921 ms, was at a live validator and waited for a frozen leader's slot.
In `gray-failure` the validator reports its isolation about 490 ms after the first lost request, and the bank moves 170 ms later.
