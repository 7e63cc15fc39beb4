# A validator that thousands of small banks share

## Problem

After a halt or an overload, such validators stayed saturated for as long as the load lasted (KB680, KB682). The validator must recover by itself, also under clients of release 0.5.0, which reconnect after a probe of 2 s and resend at each move.

## Method

Seven validators on one machine. Three share one core, and every bank lists those three. Each small bank sends four bundled transfers of 400 bytes a second, and one large bank up to 10,000. Three other validators freeze for 10 s.
The banks run the client from before this round. Other work kept the machine's load average at 30 to 250, so a core's speed varied by about two between runs.

## Where the time goes

In a recovery of 600 small banks, the I/O thread had 54% of the three validators' samples, the admission 13%, the handshakes 3% and the chain the rest. The kernel had 46% of the I/O thread's, and no function over 4%.
**A probe costs nearly as much as a small submission,** and banks send about one probe for each transfer. In the halt, without any submission, probes alone kept 0.5 cores busy at 400 banks (a debug build).
Routing is 4% of the thread ([api-flow-control.md](api-flow-control.md)), so only fewer requests raise the margin. A probe no longer builds the list of peers that it then dropped, which was not measured.

Under saturation, one round over all clients takes 0.3 to 5 s, and each step of a request waits for one. That delay was amplified in these ways:

| Loop | Bound |
|---|---|
| A halt leaves 40 open requests for each bank. Answering them delays the probes, and each move resends them | Late small requests close the window, which a client rounds up to 4 KiB. It gathers the rest into one request |
| A probe waited for its connection's receipts, one turn for every few | Resumed requests have their own run queue in each connection |
| With one I/O thread, the listener accepted one connection in 61 turns. Clients that had dropped theirs stayed out: 85 of 500 were connected | The listener and the handshakes have their own thread and I/O driver |
| At the limit, each new handshake closed one in progress, and a second connection another member's only one | Only stalled handshakes, or those of a far larger address, are closed. A client's further connections replace its own |
| The memory shares of thousands of clients leave nothing free. Responses and probes were then refused, and each request scanned and closed connections (from the code) | A sixteenth is reserved for small clients' responses and probes |
| A small request that had waited 2 s was refused, which saves less than its resubmission costs | It is admitted |
| Each request that waited for a proof polled 40 times a second. Without link delays that wait is too short to show | One task polls |
| A large bank got one turn a round, like each small one | Clients with a backlog share a quarter of the time for which they wait |
| Its window was the admissions of 750 ms, so with longer rounds it shrank in every cycle, to 32 kB | That time grows by four waits for the I/O thread |
| At nice 10, a catch-up left the I/O threads 1% of a core each, and `/metrics` took 6.7 s | Nice 3, for the verification of batches too: 2.1 s (one pair) |

## Each change's gain

520 small banks and the large one offer 12,080 transfers a second for 32 s, and the halt is from 8 to 18 s. Release builds without link-time optimization, three alternating rounds. Each variant lacks one change.

| Build | Finalized a second | Small banks' p99, s; the halt alone causes 10 | Resubmitted, thousands | Slowest `/metrics`, s |
|---|---|---|---|---|
| Before | 4,748; 6,555; 4,660 | Unfinished; 15.4; 16.3 | 288; 260; 302 | 3.1; 2.7; 2.4 |
| All changes | 8,970; 9,940; 9,161 | 15.2; 13.7; 14.8 | 151; 151; 153 | 2.4; 2.1; 2.2 |
| Without the closed window | 3,871; 3,939; 3,761 | Unfinished in all | 256; 224; 256 | 5.7; 4.7; 5.5 |
| Without the longer turns and the longer window | 8,769; 4,110; 5,870 | 15.2; unfinished; 11.0 | 151; 215; 80 | 2.4; 2.4; 0.9 |
| Without the second run queue | 5,055; 10,255; 11,558 | 16.2; 13.0; 13.8 | 349; 163; 77 | 2.4; 1.4; 2.0 |
| At nice 10 | 5,351; 11,902; 9,444 | 15.7; 12.9; 12.8 | 197; 30; 157 | 2.2; 0.5; 1.5 |

Before, the large bank had unfinished transfers 4 s after the load in every run, and with all changes in none. **The window is the essential change, and without it the others are worse than none,** probably because they let clients reconnect sooner.
The gains of the second run queue and of nice 3 are within the noise here. The other changes were not measured apart.

With 400 small banks alone, in debug builds, the old validator still had a p99 of 7 to 17 s when the load ended. The new one was under 4 s from 5 s after the heal, with 13,000 resubmissions instead of 58,000 (one pair).

`bench healthy --validators 4` for 8 s, alternately: p99 699, 651 and 655 ms before, and 680, 588 and 557 after, at 2.08, 1.90 and 2.01 cores against 2.19, 1.91 and 1.84.

## What failed

| Remedy | Result |
|---|---|
| The I/O thread at normal priority, and admission at nice 10 | Admission starved. 105,000 transfers were refused as late, and the goodput fell from 1,633 to 1,180 a second |
| Handshakes at normal priority, once their listener was prompt | With 1,000 banks and no halt they took up to 0.4 of the core, connections tripled, and 1,587 transfers a second were finalized. At nice 10, with abandoned ones skipped: 0.09, and 2,680 (one run each) |
| Comparing a build without link-time optimization to one with it | It looked like a regression by half. Verification and the chain take 30 to 50% more without it |

## What remains

- The rounds are still first in, first out, so under saturation a probe takes a round. Answering it sooner would only make the old client probe more often.
- A client that ignores `Delmora-Window` is bounded only by its share of the memory.
- On a saturated validator, clients with a backlog together get about a fifth of an I/O thread. A large bank there clears last.
