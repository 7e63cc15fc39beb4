# Observers

**Problem.** Every reader read from a voting validator. Twenty auditors who reread history more than doubled the validators' CPU time, and raised their p99 by 14% (last section).

## Design

| Question | Options | Choice |
|---|---|---|
| Transport | The peer network, with a keyless role in `Replica`; or the HTTP API | The API. Peer links authenticate validators' keys, and an auditor's certificate, revocation and client isolation exist only there. An observer can then feed another |
| New blocks | A new reader; or the client's `BlockFollower` | The follower: it has verification, failover and configuration changes, and works with 0.4.0. It releases a block with its checkpoint, which costs one slot, and lets the ledger compare its link before it stores the block |
| Sync | The core's `Synchronizer` over HTTP; or only its checks | The checks (`GapVerifier`, `restore_state`). `Synchronizer` counts replies of distinct validators, and URLs are no identities. So only a certified header confirms a state or the end of a gap |
| `expired`, coverage | 503; or attestations through a source | `POST /v1/attestations`. The source checks the assertion first, because a false one would hold a permit for 5 s |
| `unknown` | Refuse above a lag; ask sources for their tip; wait for a block stamped after the request | The last. A threshold leaves wrong answers below it: without the wait, a lookup right after a receipt was `unknown` in the tests. A source's word on its tip is not trusted. It costs 0.5 s, for unused ids only |
| Permanent receipts | Anchors, 16 s later; or each slot's execution votes | The votes, with one more request a slot |
| Owner of the directory and the cold store | A constant; a random id; a name | A name. A constant lets two observers overwrite each other's objects, and a random id is lost with the disk |
| Bank configs | All reads to observers; or only streams, accounts and positions | The second. An observer is a slot behind, so a single read at a validator's tip would fail there, and move the streams back to the validators |

KB405 needed nothing: its rule is in storage and the API, and a test shows it for an observer that skipped the slot.

The design says that an observer "verifies every block". It verifies certificates and results, like range sync, and not the transfers' signatures.

## Measurements

One shared 32-core machine under other load, release builds without LTO, four validators, no TLS. The observer had two cores and the validators' disk.

**At 300,000 a second** (`delmora load --scenario peak-burst`, 700 banks), three runs, sampled for 20, 10 and 10 s: the lag was 0.32 to 0.65, 0.33 to 0.57 and 0.33 to 0.78 s, without a trend.
The first took 0.74 cores: execution and decoding 0.45, archive 0.10, index 0.09, sockets 0.08. The largest resident sizes were 567, 529 and 487 MB.

**After a kill and 10 s down at that rate (KB440), one run each unless stated:**

| Catch-up | Lag after the restart | Memory |
|---|---|---|
| The block stream | 11 s, growing to 20 s until anchors arrived, then 13 s | 985 MB |
| Range sync, served at background I/O priority | 11 s, growing to 16 s in 19 s: 0.7 of the chain's rate | 530 MB |
| Range sync, served at the priority of a peer's | 10 to 11 s, and under 1 s after 6.5, 8 and over 9 s, in three runs | 936 to 986 MB |

So the background's share of a disk with five writers was the limit, and KB440 is closed. The last row was measured later than the others, at load averages of 80 to 108, and no run repeated the old priority.
A fourth observer started 10 s late with an empty disk, and needed 4.5 s. The slowest run ended at a lag of 3.4 s, while the chain itself had a p99 of 1.5 to 2.5 s.
An observer took 1.5 and 1.8 of its two cores in the two runs that were sampled, and its ledger thread 0.5, so its CPU is now the limit. No deterministic test covers the priority.

The validators' p99 was 1.8 to 2.6 s in the three runs, and about 0.7 s in the fourth. All five processes shared one disk with other benchmarks, and no run without an observer was made, so the observer's part in that is unknown.

**An empty disk,** with 10.8 million live ids and 15,000 a second, one run, before that change of priority: ready after 17.5 s, of which 15 s were key lists from one source (0.7 million ids a second). Old blocks then came at 2.8 slots a second.

**Twenty auditors** loop `delmora reconcile` over 48 full slots on five cores, beside `delmora load` at 15,000 a second. Two observers have three cores. Data is in memory, since real observers have their own disks. Runs of 10 s, in this order:

| Auditors read from | p50 / p99 ms | Validators' CPU, s | Read, million transfers a second |
|---|---|---|---|
| Nobody | 181 / 336 | 27.0 | |
| Observers | 180 / 323 | 26.4 | 2.5 |
| Nobody | 179 / 323 | 24.7 | |
| Observers | 187 / 336 | 26.6 | 2.7 |
| Validators | 207 / 371 | 59.9 | 3.6 |
| Nobody | 178 / 321 | 25.7 | |
| Observers | 178 / 323 | 25.2 | 2.8 |
| Nobody | 176 / 326 | 24.8 | |
| Observers | 186 / 331 | 26.4 | 2.7 |

The mean p99 is 326.5 ms without auditors and 328.3 ms with them: 0.5% more, and the pairs differ by -3.9% to +4.0%. The baseline includes the observers' own streams.

Two earlier series with the reference delays decide nothing, because the p99 without auditors varied from 519 to 846 ms between runs. On disk: 544, 846 and 815 without, 805 and 855 through observers, 789 through validators.
In memory: 748, 797 and 519 without, 844, 820 and 794 through observers, 790 through validators. Each run drew another placement of the banks.

## Limits

These held in release 0.5.0. [KB544](bugs/kb544-observer-and-its-source.md) has their fixes.

- A source that keeps its stream 1.5 to 3 s behind is not left, so lookups of unused ids can be `indeterminate` meanwhile.
- An observer reads from one source over one connection. A kernel's default receive buffer then carries about 45 MB/s at 70 ms (calculated), which is the chain's rate at the peak, so its source must be nearer.
- A stream can hold a window of blocks before its next proof: 1 GB at the peak. Only sources of 0.4.0 or faulty ones make it do so.
