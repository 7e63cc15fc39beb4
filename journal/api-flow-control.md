# The API at the national peak: windows, runs and threads

## Problem

The API collapsed before any other part: late receipts made banks resubmit, a resubmission cost as much as a new transfer, and a transfer cost its origin
several times what it cost a replica. Banks could not see the estimate by which they were refused ([api-overload.md](api-overload.md)).

## Method

`delmora bench` with four validators and `--home-validator 0`, thin LTO, on an AMD EPYC without AVX-512. The figure is the report's CPU time for each own transfer: the origin's less a replica's.
Other work kept the load average at 60 to 90 on 32 cores, which inflates CPU times by up to two. "Old" is the tree just before the API moved to runs.

## The roofline, corrected

200 banks at 40,000 bundled transfers a second cost 14.6 us each, which confirms the 12 us of the design. But the design blamed work for each transfer, and **the profile blames requests**:
a bank sends up to three a slot and one probe, and a large one a request for every 12 KiB. With runs in the API alone, the same load still cost 15.0 and 17.0 us.

| Part of the I/O thread, from call stacks | Share |
|---|---|
| HTTP/2, TLS and their system calls | 47% |
| Decoding and hashing | 10% |
| Results and receipts | 10% |
| The rest of the handlers | 10% |
| Routing and middleware | 4% |

A request costs 100 to 200 us here, of which its one signature takes 40. A bundled transfer costs about 2.5 us beyond that.

## Each change's gain

Four banks at 30,000 a second, alternately, in us for each own transfer:

| Change | Runs |
|---|---|
| Old | 16.7, 13.5, 13.4 |
| Runs in the API and the core, a run's digest not hashed, and the interleaved SHA-256 | 10.0, 7.7, 7.6 |
| Receipts from the sealed tree, and two threads; a run's digest hashed | 8.8, 7.6, 7.9 |

The last row is within the noise in total. Its `ledger` thread took 38, 27 and 24 ms a second against 51, 37 and 35, which is 0.4 us a transfer.
At 100,000 a second the second row cost 4.4 us (one run). At 80,000 the old tree finalized 36,555 a second and answered `overloaded` 791,098 times, since one bank could have only 20 MB pending at 1.2 kB a transfer.

Eight banks at 60,000 a second: requests of 64 KiB instead of 12 KiB, with the run's digest not hashed, cost 3.2, 3.2 and 3.1 us against 5.5, 5.3 and 5.2. Their p50 was 12, 40 and 10 ms higher.

The client then spaced its early requests 25 ms apart. The whole tree against the old one, alternately:

| Load | Old, us | New, us |
|---|---|---|
| 8 banks, 30,000 a second | 11.1, 11.6, 11.4 | 5.2, 5.3, 5.4 |
| 8 banks, 150,000 a second | Not sustained at 80,000 | 2.8 |
| 200 banks, 40,000 a second | Its p99 was 3.2 to 5.0 s, which voids the figure; 14.6 earlier | 7.8, 7.8, 10.8, at a p99 of 0.7 to 0.8 s |

**The target of 4 us is met only where requests are large.** The rest is the cost of a request, which only fewer requests would lower.

| Rejected | Why |
|---|---|
| A compact result format | Encoding is under 0.3 us a transfer, and a table already has one multiproof for each batch. Two clients and the checker would need a second decoder |
| Routes outside axum for submissions and probes | At most 4% of the I/O thread |
| Admission on the I/O thread, which saves two wake-ups (a fifth of the API's time) | It would wait for the index, and for the table while a block is published |
| Paths built by each request instead of the `ledger` thread | A waiting request would pin batches that no client is charged for |

## Resends

A resent pending run is found by its first key and compared byte for byte. A resend of a recent block is hashed once, but not verified: its first key is looked up in the index's memory,
and the block's table of keys and its trees are built once for all resends and polls.

## The window

| Option | Verdict |
|---|---|
| A fixed number of bytes | It is 0.1 s of one bank's load and a minute of another's |
| The decided bytes of a fixed period, always | A step in the load waits for several round trips, and a chain that is slower than the period throttles itself to the floor |
| The same, only after a backlog, with a period that follows the blocks' latency (chosen) | No healthy load is ever limited |

Only a block that decides some of a member's bytes can leave a backlog, so that neither a halt nor a censoring leader shrinks a window. Expired transfers bypass it, because their proofs are due under overload too.

**The first test for a backlog was wrong.** It counted bytes as in a FIFO queue, so a censored batch looked like a queue. In the simulator, with 16 validators, flooders and `leader-only-origin` (seed 7), the settled p99 and the maximum were
3,327 and 12,356 ms with that window and 1,732 and 8,216 without one. Now the youngest decided transfer must have waited for a period, and that for a whole period. On a later tree, that case and another gave the same figures
with and without the window, and a third 1,429 and 8,038 against 1,505 and 7,697. The cost: in a FIFO model, two backlogged members settle at 60:40, where they came within 56:44 before.

**Wrong guess:** that the window alone would keep small banks fast at CPU saturation. Four validators shared one core, and 40 banks offered 7,500, 15,000, 30,000 and then 75,000 or 40,000 single transfers a second (one run each):

| | Goodput, thousands a second | Smallest banks' p99, s | Blocks' latency at the end, s |
|---|---|---|---|
| Old | 6.6, 9.1, 9.4, 12.5 | 1.0, 1.8, 2.0, 3.7 | 0.6 |
| The period follows the latency | 7.2, 11.0, 11.1, 14.5 | 0.6, 2.6, 6.9, unfinished | 2.4 to 3.1 |
| A fixed period of 1 s | 6.8, 11.6, 12.2, 11.1 | 0.8, 1.2, 2.1, 4.2 | 0.6 to 0.9 |

The generator was 2 s late in the last step of the first two rows. A faster API let leaders propose more than their voters had verified, the latency rose, and the period with it.
An origin cannot tell that from slow disks, so the bound on a block's work belongs to the core ([mempool.md](mempool.md)). With that bound, and 40,000 in the last step:

| | Goodput, thousands a second | Smallest banks' p99, s | Resubmitted |
|---|---|---|---|
| With the window | 7.1, 10.5, 12.6, 14.0 | 0.7, 2.1, 3.5, 2.5 | 20,719 |
| With only the memory quota | 7.1, 11.0, 13.4, 12.9 | 0.6, 1.9, 3.1, 2.7 | 43,323 |
| The simulator's `saturation` at 16 validators, with the window | 93.0% of the peak | 3.4 | 140,167 |
| The same, with only the quota | 94.5% | 3.4 | 316,809 |

So the window halves the resubmissions, and does not shorten small banks' waits. **Their target of 1.5 s is missed:** blocks still take 0.8 to 1 s instead of 0.17, since every step of a slot waits for the saturated core.

## The admission window

The window above bounds pending bytes, but not the requests that wait for admission. In a surge that queue was over 2 s long, and its oldest request was always the next, so nearly every request was
decoded and then refused as late ([KB413](bugs/kb413-collapse-beyond-the-ceiling.md)). A connection's stated window is now also capped at its open bytes plus 750 ms of its admissions, or half a block and at least 8 MB.
Binary requests up to 300 kB are decoded without a change of thread, and lateness counts from the end of decoding. These were measured together: the refusals ended, and the goodput did not change.

## Admitted work first

With 1,500 banks at 60,000 a second on an origin with one core, the I/O thread is the limit. Tokio gives wake-ups from other threads one turn in 31 while sockets are ready, and those are exactly the finished admissions and the receipts.
The admission thread also needed such a turn between two jobs. It now takes its next job itself, and such wake-ups get every second turn (two alternating pairs, both changes together):

| | Finalized a second | p50, s | `overloaded` answers |
|---|---|---|---|
| Before | 23,301; 20,287 | 7.7; 10.4 | 322,341; 407,306 |
| After | 51,126; 57,006 | 1.4; 1.2 | 0; 0 |

## Overload by large banks

Four validators with one core each, 100 banks at 30,000 bundled transfers a second, and four of them raising the total to 240,000 for 8 s, with resends and polls. Other work took up to 60% of those cores:

| The I/O thread's nice value | Cores that a validator got | Goodput | Smallest banks' p99, s | Resubmitted |
|---|---|---|---|---|
| 10 | 1.0; 0.4 | 148,491; 57,339 | 1.1; 5.7 | 287,262; 2,171,901 |
| 3 | 0.8; 0.5 | 156,570; 61,505 | 1.8; 7.3 | 44,312; 499,328 |

Nice 3 may cut the resubmissions, but the noise exceeds its effect on goodput and latency. It was [adopted later](shared-validators.md), for the probes.
A run at 400,000 a second, whose validators got a third of a core, fell to 47,240. Its audit timed out reading blocks from a validator that was still 3.5 million transfers short of the load, and reported that as P4.
That validator's I/O thread had got 18 ms a second. The timeout was not traced further.

## Threads

From four cores on, tokio's multi-threaded runtime serves the clients, each of which stays one task. With two banks at 150 transfers a second, as one of 100 validators on one machine has, the API took
13 and 11 ms a second with eight threads and 11 and 10 with one, and 1 to 1.7 MB more memory.
With 1,500 banks at 100,000 a second on one origin, at a load average of 130, one thread finalized 8,621 and 82,492 a second, and three 94,512 and 100,903.

## Many banks

1,400 banks that follow their statements, 1,000 of them on one validator with two cores, at 4,000 transfers a second: p99 547 ms, and 549 on that validator, whose I/O thread took 0.31 cores (one run).
That has four validators, so its slot proofs are a twentieth of the reference setting's.
