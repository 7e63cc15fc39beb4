# The failure detector

## Problem

Silence counted only after a status period and 250 ms, which is 2.25 s at 100 validators, and a leader's beacon was 900 ms old when its slot began. Each frozen leader of that time cost a deadline, one after the other.
A validator that heard nothing still sent beacons, and so did one with a slow disk. Nobody told the banks.

The benchmarks hid most of it: every `--seed` shared one genesis, and so one order of leaders. The genesis now follows the seed. `delmora bench` already dealt its keys from the seed.

## Options

Message counts are calculated for 100 validators, of about 86,000 a second.

| Option | Verdict |
|---|---|
| Heartbeats to all | 200,000 a second |
| The design's: one missed heartbeat makes everybody probe everybody | At 1% loss 60 heartbeats a second are late, so the rounds never stop: 23% more messages, and a hundred links falsely silent in each |
| An alarm names the peer, and two alarms make each validator probe only that peer (chosen) | A false alarm costs 100 messages, and a false silence needs three late links at once. About 80 ms slower than the design's round |
| Trust two alarms without a probe | Two faulty watchers could have any leader skipped |
| The expected proposer sends heartbeats to all | Not built. The prototype lost 6 ms of healthy latency to it, and for the slot in flight the deadline is as quick |
| Watchers fixed by index | Validators must then agree on who is down. Instead a heartbeat states when the next is due, so the sender chooses alone, and release 0.4.0 needs no exception |
| A new message as the probe | A status that asks for a status already exists, and release 0.4.0 answers it |

A watcher also learns its peer's longest recent gap between heartbeats. That covers retransmissions and the scheduling delays of a saturated machine with one rule, and stops a faulty peer from causing alarms by being late.

## Who is blamed

A returned region stayed suspects (L6) and failed leaders (S6) for 2,400 slots, although skipping a leader that is known to be down costs nothing. Both now count only a view that delayed its slot.
L6 uses the validator's own wait, and excuses one crash in 2,400 slots, so a leader that feigns crashes gains one deadline. S6 uses the backup's timestamp, in version 4 only.
A faulty backup can thus keep a colleague in the schedule, where L6 still skips it. The one to three validators whose views were in flight at an onset are still passed over for 2,400 slots.

Relays were "the first usable validator from an index on", so the successor of eight frozen neighbours carried nine shares. They are now drawn from the usable ones.

**Why a quarter of the slots of four validators used a backup view.** `delmora bench healthy --validators 4 --rate 200 --duration 30` showed 14 backup slots of 120, all from L6 and all in the first window.
Slot 1 is overdue when the processes start, and the farthest validator ends its rejoin 280 ms after the others. A leader thus failed once, became the only suspect (`f` = 1), and had its quarter of the next 64 slots skipped in advance, until the schedule passed over it. Runs of 16 s or less saw nothing else. It cost no latency. Views of slots that start before the validators have rejoined no longer count for L6, and such a run now has 0 backup slots of 60.

## Wrong guesses and failures

- The first version had 10% more messages in one second of two. All validators broadcast a status when their rejoin ends, which restarted the period, and only the beacons had spread them out again. The period now keeps its phase.
- A slow disk was measured for each request. A request that joins a running fsync looked fast, so the verdict never settled. It is now the oldest request of each fsync.
- Under CPU saturation (`--cpu-cost-factor 20`, 22 validators) validators reported a slow disk 27 times, since the results of fsyncs wait in the core's queue. Their banks moved, and resubmitted 107,000 transfers instead of 14,000. The threshold now includes the allowance and follows the peers' fsyncs.
- Each validator now judges a view by its own wait, so lists of suspects can differ. A suspect whose view succeeds is cleared.
- A validator whose links were closing one by one timed out all four leaders of a slot, which cost a coin view after the heal. A link that has just closed now ends only the current view.
- `gray-failure` stalled for 1,046 ms when a leader was cut off halfway through sending its proposal. The 14 validators without it timed out early, which is too few to join, and the other 61 waited for their deadlines. Such a timeout now goes to all.
- `echo-delayer` rose from 586 to 606 ms, since the mock's own echoes are older without beacons. The seal time now counts a proposer's round trip only up to the farthest validator's.
- Two mutation tests detected their mutation by chance. In one the attacker had left the schedule at slot 243, and no crash replaced it in the list any more. Both now provoke their case.

## Measurements

`simulate bench max-faults --machine-costs --duration-s 4 --seed N`, for seeds 1 to 10, in ms. The p99 covers only 6 s around the onset.

| | Maximum | p99 | Longest stall |
|---|---|---|---|
| Before | 1,028, 1,226, 1,883, 1,609, 1,911, 1,160, 1,234, 1,180, 1,261, 1,126 | 792 to 1,662 | 383 to 1,194 |
| The detector alone | 1,165, 1,162, 1,156, 1,228, 1,207, 1,175, 1,205, 1,173, 1,188, 949 | 747 to 1,087 | 371 to 836 |
| With the release's other changes | 950, 1,150, 1,134, 1,212, 1,185, 1,211, **1,375**, 1,174, 1,192, 961 | 741 to 1,097 | 381 to 862 |
| The same with heartbeats every 100 ms | 1,172, 1,151, **1,407**, 1,224, **1,322**, 1,000, **1,355**, 1,157, 1,189, 1,195 | 744 to 1,094 | 376 to 884 |

Heartbeats every 100 ms would save about half a core of a machine that runs 100 processes, but miss three onsets, and `gray-failure` too: 1,589 against 1,442.

In seed 7 the leader of slot 24 froze 31 ms before its turn. Its deadline ended view 0 before any probe did, and the backup's block was final 830 ms after the slot's start.
One batch had just missed slot 23, as some do in a healthy run, and waited behind slot 24. From its seal time, its oldest transfer is probably the one that took 1,375 ms.

One run each with seed 1, in the simulator with `--machine-costs`:

| Scenario | Before | After | Target |
|---|---|---|---|
| `gray-failure`: maximum | 2,097 | 1,411 | 1,500 |
| `max-faults`, 20 s: p99; maximum | | 782; 1,079 | 850; 1,300 |
| `region-outage`: settled p99; stall; maximum | 725 | 726; 386; 989 | 650; 500; 1,200 |
| `slow-disks`: settled p99 of all banks; of the worst bank | 1,094; 1,292 without the report | 689; 833 | 700 for each bank |
| `healthy`: p50; p99; messages in the peak second | 424; 589; 90,027 | 425; 591; 88,801 | At most 12% more |

With the release's last changes to the client, the window and L4, `gray-failure` is 1,600 and so misses; it was 1,442 just before them. The cause is not traced. The worst bank of `slow-disks` is then 929.
Over 20 s, the `max-faults` seeds 3 and 7 have a p99 of 897 and 934, since the onset is over 1% of such a run. From 2 s after it they have 820 and 795.
Two attacks at 100 validators miss under the leaders that their seeds now select, as they do without the detector: 1,728 against 1,731, and 1,655 against 1,608.

Heartbeats are 6,000 messages a second. The total is about unchanged, since beacons are gone, but each heartbeat is a wake-up: with empty blocks, 100 processes on one machine used 1.1 cores more. A small network pays more: 38% more messages with four validators, and 19% with 16.

`region-outage` misses by the healthy path's fixed costs: propagation alone needs 600 ms without us-east. The worst bank of `slow-disks` is a small one, whose p99 is its maximum, and a healthy run's maximum is 850 ms.

Real processes on four shared cores, 16 validators at 2,000 transfers a second, one run each. "Before" also lacks the other changes of this release to the client and the API.

| Scenario | Before | After |
|---|---|---|
| `gray-failure`: p99; maximum | 2,235; 3,304 | 1,114; 1,579 |
| `region-outage`: stall; maximum | | 459; 938 |
| `slow-disks`: p99 of each 5 s | | 1,930, 686, 656, 669 |
| `packet-loss`: p99; peers wrongly found silent | 713 | 692; 4 in 20 s, and no view ended early |
| 40 validators that saturate the four cores: backup slots; peers found silent | 1 of 69 | 0 of 66; 0, after 70 probes |

## Backup views under loss and CPU stops

With 3% loss and two of seven validators stopped for 70 of each 100 ms, 6 to 24% of the slots had a backup view, and no peer was silent. The simulator reproduces it: 6 to 25% over six seeds of 40 s, with 3% of the messages 90 to 270 ms late.
Of the timeouts, 42 to 66 were deadlines, 0 to 3 came from the detector, and 53 to 252 from L6. One failed view makes its leader a suspect, whose views are then skipped in advance until the schedule passes over it, a window later.
Such a slot waits for nobody, and the p99 of the real runs was the same as without those backups. Nothing was changed.

## Validators that execute late

In `peak-burst` on 100 noisy machines, repeats slowed execution, unequally. Over half of the validators were then more than two slots behind `f + 1` peers and stopped verifying (R13), so prepare votes took 1 to 3.6 s, views timed out and honest leaders became suspects.
A validator now stops only behind a quorum, which leaves enough voters. The simulator shows neither a gain nor a loss from that, since its slow validators are limited by their messages and not by execution.

A validator whose execution lags also tells its peers, and is skipped as a leader and a relay. It judges itself, by time, so all peers agree and no attacker can frame it by a burst of certificates.
With two of ten validators three times slower at a CPU factor of 40, the p99 fell from 1,844, 2,503 and 2,706 ms to 1,428, 1,542 and 1,722, at 1,500, 2,000 and 2,500 transfers a second, with both changes.
With six slow ones the count of reports first hovered around `f`, and 200 to 256 of about 600 certificates came from backup views, against 10 to 40 before. Reports are now ignored for 10 s after more than `f` had one.
