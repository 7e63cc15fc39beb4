# The mempool: runs, the index of copies, the credit and backlogs

All figures are from a shared 32-core AMD EPYC without AVX-512, at load averages of 50 to 230. Simulator runs are deterministic; lists give one run for each seed.

## Problem

A transfer cost its origin 12 us, four times what it cost a replica. The API and the core each kept a copy of it with its Merkle path, hashed it and entered it in their own tables, and
the core hashed it again for its batch. Every validator also entered every body in `CopyIndex` (0.7 us). The simulator ran a model of the API's table.

## Runs

The unit is now the *run*: a bundle's transfers, or up to 128 singles of one debtor. It is decoded and hashed once, and shared by the pending table, the WAL record and the backlog. A batch is a concatenation.

| Question | Options | Choice |
|---|---|---|
| Lookups by key | An index of runs alone cannot answer `pending` for an id, or see one body in two bundles | One 28-byte entry for each transfer, without an allocation |
| When the quota ends | The core reported released bytes for each member, which needed a pass over all transfers in each block. With runs, one undecided transfer pins a whole run, so a charge for each transfer bounds nothing | A drop guard in the run |
| Where batches are sealed | The design had a thread of its own. It would need a second view of the pool's copies, and asynchronous WAL renewals before each prune | The core owns the `Backlog`, and works on runs |
| Turns | Deficit round robin spins 400 rounds for a run of 25 kB | Start-time fair queuing |

**A departure from the design:** the consensus thread still copies each own transfer once, hashes its batch's tree and reads its deadline. In a profile of an origin at 60,000 bundled transfers a second from 8 banks,
those symbols took 2.6% of the process, about 0.2 us a transfer, and the whole thread 13%. That run cost 5.6 us more for each own transfer than on a replica, of which the HTTP and admission threads took most.
The table and the backlog landed together with the API's change, so they have no figure of their own.

## The index of copies

| Option | Result |
|---|---|
| One entry for each bundle | Misses singles, subsets and bundles that are signed again; not built |
| Only members whose transfers the pool has from two origins, or after a duplicate in a block (chosen) | No entry in a healthy network. `repeat-flooder` at 31 validators gave the same figures as a full index in four of five seeds |

It misses the first repeats of one origin, such as those that it seals again after a restart. Failovers of large banks still index their last seconds; at 400,000 to 600,000 transfers a second
that was half of the consensus thread. A body with one copy now takes its outcome from its batch, which saves one of three passes, but the share stayed at a half:
one fetched batch or synced block indexed a large member in all 14 blocks, for over 100 ms, just when its validator was late. Beyond 128 batches these now index nothing, and a second origin skips the older decided ones. That gain is not measured.

## Large blocks

For [KB413](bugs/kb413-collapse-beyond-the-ceiling.md), which has the runs:

- **Ranges of ids.** A failover resends only a bank's open transfers. A batch is now indexed only if the range of its member's ids overlaps another origin's. Random ids always overlap, and cost what they did.
- **Credit.** With blocks over 2 MB, it is three slots of the chain's throughput, and at least a block and 12 MB.
- **Spare bytes.** Repetitive batches got only a block's spare bytes, which limits nothing when blocks are a third full. They now add at most 4,096 repeats, those with the fewest first.
  A proposer can only omit whole batches, so an origin seals known copies apart from new transfers. Blocks up to 2 MB keep the old rules, because the simulator's targets were tuned with them.

## The credit under CPU saturation (KB15)

`simulate bench saturation --machine-costs --validators 16`, most runs cut to 24 s. `X` is the bytes that the workers verify in a slot when all are busy. The last column is the highest goodput of the surges.

| Variant | Small banks' p99, s | Transfers a second |
|---|---|---|
| Release 0.4.0; with runs and windows | 8.4; 9.4 and 10.5 | 27,900; 27,600 and 28,100 |
| `max_block_bytes` of 1.1 or 1.25 MB, as an oracle | 6.9; 6.9 | 23,000; 27,100 |
| Blocks limited to 0.7 X, a credit of six of them | 8.1 | 21,900 |
| The same, and members take turns by their bytes in recent blocks | 9.7 | 21,800 |
| Blocks of 0.85 X; a credit of six or of four | 8.5; 5.0 | 24,100; 23,800 |
| Blocks of X, a credit of four | 5.2 | 27,200 |
| No limit on blocks, a credit of 2 X | 4.6 | 26,300 |
| No limit on blocks, a credit of 3 X (chosen), in the short and the whole run | 3.5; 3.7 | 27,300; 26,700 |
| The same with a floor of four blocks' throughput | 4.4 | 27,700 |
| The same, and pools accept in proportion | 3.7 | 26,700 |

From the second variant with 0.85 X on, members share the whole credit before they are bulk, not a third.

- **A wrong guess** was that a block limit would make saturation look like `overload`. Consensus did stay at 360 ms, but the queue only moved into the pool, where one large member's batch blocks its origin's later ones.
- **Finalized bytes alone cannot size the credit.** A multiple of them fixes the latency, so the throughput collapses wherever a slot takes longer for another reason, such as slow disks. They are the floor, and the CPU's rate the total.
- **Flooders** do not lower `X` by keeping the workers busy, unlike the rule that release 0.4.0 removed. `transfer-flooder,false-demand` with eight times the CPU costs has a settled p99 of 3.7 s against 4.5 s, and a maximum of 10.6 against 9.3 s.
- **The cost:** at `healthy --cpu-cost-factor 20 --validators 13`, just past saturation, the small banks' p99 falls from 4.4 to 2.1 s, and that of all transfers rises from 4.1 to 6.1 s.

On real processes with a quarter of a core each and single signatures, for a surge of 13 s, with the limit and without it. Other work disturbed the machine.

| Network | | Goodput, a second | Small banks' p99, s | Mean from slot start to finalization, s |
|---|---|---|---|---|
| 7 validators, 16,000 offered | Without | 4,307, 4,526 | 7.5, 9.0 | 3.9, 3.1 |
| | With | 4,198, 3,840 | 6.0, 6.3 | 0.9, 1.0 |
| | Only from a load of 70% on | 5,680, 1,811 | 5.4, infinite | 1.2, 4.6 |
| 4 validators, 18,000 offered | Without | 7,571, 8,331, 8,650 | 3.0, 2.2, 2.2 | 0.7, 0.6, 0.6 |
| | With | 8,121, 7,229, 7,668 | 3.1, 3.6, 3.2 | 0.7, 0.7, 0.7 |
| | Only from a load of 70% on | 7,216, 8,783, 9,193 | 2.9, 3.1, 2.6 | 0.7, 0.6, 0.7 |

**So it is a trade-off.** It keeps the chain on time where verification is the limit, for 6 to 9% of the goodput. With four validators admission is the limit, and small banks wait longer with it.
It never applies where the workers cannot all be busy, as with 100 processes that each count 32 cores.

**The target of 1.5 s is missed.** At ten times the load a small bank waits 1.2 s for admission, which the simulator runs only when no job does, 0.3 s for a seal, 0.4 s for a proposal and 0.7 s for the block (medians).
With admission at 4 us a transfer instead of the simulator's 20, the p99 is 2.4 s. The small banks then offer 67 to 155 transfers a second each, against a max-min share of about 130,
and origins get equal shares although they have different numbers of banks. Weighting origins by their members would give front-runners more, and was not built.

## Slow disks (KB14)

`halt --outage-s 20 --rate 2400 --max-block-bytes 400000`, seeds 2 to 4: the slowest transfer, in seconds.

| Variant | 7 validators, fsyncs of 250 ms | 16, 250 ms | 10, 500 ms |
|---|---|---|---|
| Unchanged | 27.9, 25.8, 28.8 | 27.3, 29.6, 29.3 | 32.2, 39.2, 34.3 |
| Proposed batches use up to two thirds less credit | 25.3, 28.3, 28.3 | 27.4, 28.8, 27.6 | 32.4, 33.5, 31.8 |
| An origin seals 1.1 times its share of a block for each target | 28.2, 25.7, 28.7 | 29.8, 27.3, 28.4 | 32.1, 32.0, 31.3 |
| Both | 27.2, 27.5, 25.8 | 27.8, 27.1, 29.8 | 34.5, 32.3, 31.0 |

Neither is kept: the gain is within the noise. With both, blocks are nearly full while a backlog waits, but 95 of 232 slots miss view 0 at 500 ms, and at 1.4 s the goodput rises only from 34 to 37% of the capacity.

Proposals have since left before their fsync (V7). At 1.4 s the goodput of seeds 1 and 2 is then 37 and 31%, and with 16 active slots instead of eight 34 and 38%. So no one of these limits is the cause.
A credit of twelve blocks exceeds the pool's memory bound, and the simulator stops it. KB14 stays open. Its known miss stays too, although seed 1 now meets the limit, since seed 2 does not.

## Spare room while a backlog waits

A trace of `retry-storm` showed 3 s of nearly empty blocks, while 2 to 4 MB were deferred for co-holders that did not hold them. Single resends kept renewing those co-holders.
Half of the repeats came from the first burst after the halt, whose batches filled spare bytes although most of their transfers were in other batches.

`retry-storm --validators 16 --rate 4500 --max-block-bytes 600000 --machine-costs`, seeds 1 to 3:

| Variant | Cleared, s | Repeats, % |
|---|---|---|
| Before | 6.5, 7.7, 8.2 | 4.6, 4.3, 3.4 |
| A co-holder must have a backlog in the pool | 4.4, 4.3, 4.8 | 6.0, 4.9, 4.0 |
| Also, spare bytes only for batches with under a half of repeats | 4.3, 4.4, 4.9 | 3.8, 3.3, 2.9 |
| Under a quarter (chosen) | 4.8, 4.3, 5.0 | 1.7, 1.5, 1.7 |
| None | 4.8, 4.6, 5.2 | 1.0, 1.3, 1.1 |

That limit applies only while the proposer is behind, or to a penalized origin, since after a failover the rest of a refused batch would wait for two more seals.
The settled p99 of `repeat-flooder,silent-relay,abstainer,premature-timeouts` at 31 validators, seeds 1 to 5, in ms:

| Build | |
|---|---|
| Release 0.4.0 | 1,855, 1,549, 1,528, 1,537, 1,002 |
| With runs and windows | 1,501, 1,605, 1,503, 1,411, 1,687 |
| Also the failure detector and even relays | 2,209, 1,826, 2,510, 1,415, 1,738 |
| Also this section | 1,487, 1,567, 1,739, 1,604, 1,564 |

A wrong guess was that its tail is batches that silent relays drop. Sending every batch of an origin that has resent to the proposer too gave 1,324 to 1,906, sending an omitted batch
to all peers 1,364 to 2,398, and doing that one block earlier 1,444 to 3,637. None is kept.

Under `transfer-flooder,false-demand,silent-relay,abstainer,premature-timeouts` at 16 validators, honest origins deferred for 5 to 7 s to flooders, which always have a backlog.
An origin without a backlog of its own now waits for no co-holder unless the chain is behind. The slowest transfers of seeds 1, 2, 3 and 7 took 7.1, 9.3, 7.7 and 7.7 s in release 0.4.0,
5.7, 11.4, 8.3 and 6.2 s without that rule, and 4.3, 8.5, 7.5 and 7.3 s with it. A `retry-storm` of 60 s is unchanged.

At 100 validators `retry-storm` now clears in 7.7 s with 1.0% of repeats, against 7.9 s and 2.2%. `fallback-storm` clears in 4.3 s, which misses 4 s. The first nine blocks take 1.5 s and are a third full, since they are proposed before the origins' credit has crossed the links of 300 Mbit/s.
With exactly a quorum (13 validators, a halt of 20 s) the backlog clears in 3.8 s, and 30 of the 36 blocks after the first nine are over 90% full.

## Batches that only leaders get

With the failure detector, the windows and the clients' new failover, `transfer-flooder,false-demand,silent-relay,abstainer,premature-timeouts,leader-only-origin` at 16 validators left transfers unfinished in two of eight seeds.
The credit was not the cause. Honest leaders filled their blocks with a flood that every voter had to fetch, and the chain stalled for 4 s at a time. Which change made it worse is not known.

An earlier rule counted each fetch as waste, and so penalized honest origins behind silent relays. This one needs three quarters of an origin's recent bytes, lapses within a few blocks, and leaves such origins a quarter of a block.
A flooder can evade it by relaying over a quarter of its bytes, which was not measured. Seeds 1, 2, 4, 6, 7 and 8, each with the same leaders in all rows:

| Build | Settled p99, s | Slowest transfer, s |
|---|---|---|
| Release 0.4.0 | 2.5, 1.7, 2.5, 2.8, 2.8, 2.1 | 6.7, 7.5, 11.9, 11.8, 8.2, 5.1 |
| Without the rule | 2.3, 6.5, 2.3, 2.8, 9.9, 3.5 | 5.6, unfinished, 11.1, 11.0, unfinished, 11.4 |
| With it | 1.0, 1.1, 1.0, 1.1, 1.2, 1.1 | 6.2, 6.1, 7.5, 7.0, 8.6, 8.1 |

The `repeat-flooder` attack above then has 1,303 and 1,287 ms for seeds 1 and 5. `saturation` ends at 3.0 s for small banks, and `fallback-storm` at 4.4 s.
The earlier comparisons of attacks with release 0.4.0 used its one order of leaders for all seeds.

## A halt at the peak

A halt of 20 s at 100,000 transfers of 400 bytes a second cleared in 42 s, where full blocks need 9. Four validators with three cores each and the generator on four, beside other work; one run each:

| Banks | Cleared, s | What the origins' trace shows |
|---|---|---|
| Resend through three more clients, and poll | 38.6; not within 27 | Their queues are empty after 6 s. The generator uses all of its cores and 12 GB for 9 to 11 million resends, and the validators serve [old receipts](bugs/kb413-collapse-beyond-the-ceiling.md#a-queue-of-paid-transfers) |
| Use one client | 19.4 | Up to 220 MB wait at each of two origins, while blocks have 5 MB and the whole credit is at its floor of 32 MB |

**The second row is spare room while a backlog waits.** Overdue slots run eight at a time, so a batch is in flight for eight blocks or more. A credit of three blocks' throughput then always falls to its floor.

The simulator separates that from the machine: `bench halt --outage-s 20 --duration-s 42 --validators 4 --rate 7500 --max-block-bytes 12000000 --link-mbit-s 940 --bundles --cpu-cost-factor 3`, changed to transfers of 2,000 bytes. The target is 11.4 s.

| Variant | Cleared, s | Goodput, % of the capacity |
|---|---|---|
| A floor of one block | 11.9 | 81 |
| Of two, which KB441 needed too (chosen) | 10.9 | 88 |
| Also the throughput measured by time instead of by block, for three or about five slots | 10.9 | 88 |

Single blocks of a catch-up still have spare room, but they come up to three times as fast.

**Processes did not gain:** with that floor the second row took 19.9 s (one run). The four validators wrote 600 MB a second to one disk, with fsyncs of up to 400 ms, and backups or coin views decided 57% of the slots.
So the limit on processes is not isolated, and the halt was not run on separate machines.
