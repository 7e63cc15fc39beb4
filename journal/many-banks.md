# A thousand banks on one validator

## Problem

On 100 machines, `many-banks` had a p99 of 1,143 ms, and 1,484 on the shared validator, with 692 `overloaded` answers and 2,360 failovers.

## Method

Four validators without delays, with their data in memory. The shared one had two cores, the others two together, and the banks four. Of the 10,000 members about 1,600 ran: the shared validator's 1,100 and the largest others,
at 12,000 transfers a second. A temporary patch selected them, padded each slot proof to its size at 100 validators, and traced each request. Packets had 1,500 bytes, and all responses shared 500 Mbit/s, as 3,250 banks share 1 Gbit/s.
Other work kept the machine's load average at 19 to 61, and at up to 120 in the single runs.

## Causes

1. **The testbed.** All banks had one certificate. Their connections and statements filled that client's memory share, so requests got 429 with `Retry-After: 1`, and the banks paused or left.
2. **The validator.** The ledger thread woke all followers before the receipts. Tokio has one FIFO queue for wake-ups from other threads, and prefers its local queue. So receipts followed most of the followers' writes,
   although [statements.md](statements.md#many-followers) had meant them to precede. One task now wakes the followers after the receipts, 16 in each pass.

Three alternating runs of 20 s, in ms:

| | Before | A certificate for each bank | That, and followers after receipts |
|---|---|---|---|
| p99 | 1,243, 578, 1,266 | 506, 453, 460 | 547, 439, 444 |
| p99 on the shared validator | 996, 513, 995 | 447, 419, 420 | 467, 337, 325 |
| From a block's publication to a small bank's verified receipt, p50 / p99 | | 69 / 143, 65 / 138, 66 / 138 | 11 / 50, 11 / 78, 10 / 61 |
| Creditors' p50 | 325, 278, 281 | 266, 264, 266 | 292, 278, 275 |
| `overloaded` answers | 8,975, 3,594, 5,422 | 0, 0, 0 | 0, 0, 0 |
| Failovers | 1,161, 953, 455 | 40, 36, 47 | 14, 1, 2 |

Without followers or a link limit, one run had 372 and 319 ms, and receipts took 7 / 18. At load averages of 57 to 90, five more runs of the last column's validator had a p99 of 564 to 818.
Where those were traced, the delays hit other validators as much or more.

## Wrong guesses

| Guess | Result |
|---|---|
| The load generator or the client library lacks CPU | They took 1.0 to 1.7 of four cores, and the profile is flat |
| The followers delay the validator's blocks | It published them a median of 26 to 33 ms after the slot's start, and 32 without followers |
| Small banks should not wait for the seal, since they then all send at once | p99 776 against 450, and 467 against 558. Not kept |
| Banks that start together probe their standbys together | With jitter, 526 and 498 against 818 and 564. But the delays did not have the probes' period of 10 s. Not kept |

## What remains

Statements take 118 of the shared validator's 145 Mbit/s, nearly all for slot proofs. By calculation, the machine with 3,250 banks receives about 420 Mbit/s in bursts, which no real bank shares.
The I/O thread takes 0.35 cores, and 0.2 without followers. The scenario was not run again on 100 machines. All of these runs had the I/O thread at nice 0.
