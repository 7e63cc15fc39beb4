# API admission and isolation between banks

## Problem

The busiest validator admits 3,900 to 38,000 transfers a second on one I/O thread. A transfer must
not be missed or reported wrongly when it races with its own finalization, and one client's retries,
polls or slow reads must not delay another bank.

## Index lookup against finalization

| Option | Result |
|---|---|
| Look up, then insert if no block was published in between | Not built: a slow lookup can retry without end. |
| Hold the table's lock during the lookup | Not built: a disk read would block the ledger thread. |
| Insert, then look up (chosen) | An earlier block is found by the lookup and a later one finds the entry. |

At first an entry became eligible for expiry only after its lookup. With a deduplication window and state sync the table
cannot know that a transfer never took effect, so it now only wakes the request, which asks the history.

## A repeat past its deadline

A body whose id took effect more than a window before its deadline needs a `repeat_receipt`, and past the deadline no block can give one.
I first let peers attest its absence, and accepted that with the first body's receipt as `finalized`. That was wrong: a lying
validator can drop the receipt, and the certificate alone proves `expired` for a payment that was made. The answer is `indeterminate`.

## Quotas

With fixed limits of 12 MB a member and 32 MB in total, three members fill the total. A dynamic
threshold alone (a member holds no more than remains free) still runs out when members saturate one
after another in a halt. The chosen rule is that threshold over 24 MB plus an equal, guaranteed share
of 8 MB. A unit test fills the quotas of 200 members in turn.

## Sharing the I/O thread

This was the first design; [api-isolation.md](api-isolation.md) and [Many banks](#many-banks) replaced it.

Requests of up to 64 transfers (now 128, see [request-pacing.md](request-pacing.md)) run on the I/O thread, which saves two thread wake-ups each. The first
version assumed that each being short was enough. It was not: 2,000 concurrent small retries were all
runnable ahead of the other banks. A budget per time window was rejected on paper, because it refills
while the backlog runs. Each connection now takes a lock for inline work and yields after 1 ms.

Setup: a 4-validator devnet without delays on a shared 32-core machine; `delmora load --rate 1000
--banks 2 --home-validator 0` for 6 s, with `h2load` aimed at the same validator. The retries are JSON
submissions of finalized transfers. Figures are the two banks' p50 / p99 in ms.

| Interference | Without the quantum | With it |
|---|---|---|
| None | 156 / 277 | 158 / 278 |
| Lookups, 4 connections x 1,000 streams | 161 / 283 | 158 / 279 |
| Retries of 1,000 transfers, 4 x 8 | 285 / 479 | 203 / 317 |
| Retries of 50 transfers, 4 x 500 | 207 / 1,175, two failovers | 179 / 287 |
| 256 stalled block readers | 166 / 285 | 161 / 310 |

Each cell is one run, and the columns are not a controlled comparison: the load average was 18 to 67
for the first and about 6 for the second, and other commits lie between them. A unit test checks the
scheduling order itself. Resident memory rose from 85 to 176 MB over the second column's runs, most of
it under the small retries.

## Slow block readers

Disconnecting a slow reader breaks `curl | less`, and letting it keep its encoded block costs several
megabytes a stream. A response therefore holds an encoding for at most 500 ms, then releases it and
encodes the block again once the socket is writable. The price is repeated encoding for slow links.

## CPU

The I/O thread, with signature verification, on the same devnet with two banks on one validator:

| Transfers a second | Requests a second | Load average | CPU ms a second |
|---|---|---|---|
| 3,900 | 1,020 | over 60 | 267 |
| 38,000 | 951 | over 60 | 470 |
| 3,900 | 396 | about 6 | 157 |
| 38,000 | 392 | about 6 | 241 |

The fixed cost of a request dominates at the reference rate. In a profile of the first row, signature
verification took about a third of the samples and the kernel a quarter.

## Many banks

With 1,000 banks on one validator, requests hold one to three transfers. The I/O thread verified each request alone, saturated,
and served block streams from the same run queue. Small requests now share one job on a blocking thread: one batch verification,
one round of index reads and one message to the core. Batches form only while a job runs, so there is no timer.

Setup: a devnet of 4 without delays, `delmora load --banks 1000 --home-validator 0 --rate 15000`, 8 s of samples, on a shared 32-core
machine. One run each, with other commits in between, so the gains of the batching and of the task groups are not separated.
Block delay is against a follower of validator 1.

| | Equal shares, 35d67db | Equal shares, now | Zipf 1.2, now |
|---|---|---|---|
| Load average | 27 | 37 | 50 |
| Submissions; transfers answered here, a second | 5,480; 10,770 | 4,410; 8,960 | 2,990; 15,000 |
| Cores: I/O thread; admission; consensus | 0.98; 0; 0.20 | 0.74; 0.46; 0.07 | 0.40; 0.23; 0.05 |
| Block delay p50 / maximum, ms | 7,278 / 16,126 | 15 / 293 | 1 / 64 |

In the first two columns the validator did not carry the whole load, and banks moved to others. In the third the banks also sent 2,500
probes a second, so an HTTP request cost about 73 us on the I/O thread, and a transfer 15 us in admission. The profile is flat: 35%
kernel, which on loopback includes the receiver's TCP, 33% HTTP libraries, 14% Tokio and task groups, and 8% this crate. The floors are
therefore about 25 us a request for the system calls, and 4 to 6 us a signature. Fewer requests would gain more than cheaper ones.

The task groups at first delayed a follower that shares its client with the banks: its encoding job returned behind the block's 750 responses.
At 4,000 transfers a second the median block delay was 42 and 46 ms, against 1 and 2 ms for 35d67db. Copying the binary frame on the
I/O thread made it 4 ms (one run; load averages of 65 to 97).
