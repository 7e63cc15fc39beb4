# A client that gives slow validators less work

## Problem

After a halt or an overload, the banks that share a validator kept it saturated ([KB680](bugs/kb680-shared-validators-collapse.md), [KB682](bugs/kb682-overload-delays-shared-banks.md)).

## Method

Four validators of the earlier code with one core each, mutual TLS, and 1,800 banks with four transfers a second each on three more cores. Each bank lists three validators. Two validators freeze for 10 s.
Other work kept the load average at 40 to 70. `RUST_LOG=delmora_client::submitter=trace` gave the rates of requests.
`shared_validators.rs` models 150 banks and three validators whose queues hold the work that those banks cause.

## Where the time went

A validator's I/O thread is the limit, at 100 to 200 us a request. The healthy load is 5,500 submissions and 4,300 probes a second. In the halt each transfer opened another request, which held memory until the validators closed connections.
Each closure and each probe of 2 s then caused a handshake, a move and a resend of every open request, one by one.

## The rules

| Rule | Without it, in the model: late transfers after a halt of 30 s; after 10 s at a quarter of the processor time; at a twentieth |
|---|---|
| All of them | 1.5; 2.3; 3.0 s |
| A connection is replaced only if TCP acknowledges nothing, or after a silence of 6 s or more | 1.5; 16.0; over 30 s, with 8,537 handshakes |
| The gap between small requests grows while none is answered | 6.1; 5.4; 7.0 s |
| Probes, copies and moves wait for four times a validator's queueing delay | 1.5; 2.9; 2.8 s |

These are one seed each, before the changes of the last two sections. The third rule gains little in the model, and was not measured alone on processes. Neither were these: one attempt to connect at a time, the jittered backoff of reconnections and moves,
one request for all resends older than 1.5 s, and a small bank's resend delay of 600 ms after a needless one.

On processes, alternately:

| | Before | After |
|---|---|---|
| p99 of the arrivals 5 to 10 s after the heal, ms | 1,525; 5,513; 4,281 | 450; 545; 1,002 |
| Maximum, s | 17.3; 21.4; 19.9 | 12.8; 13.2; 13.9 |
| Most connections, from 5,400 | 12,226; 11,631; 12,171 | 5,400 in each |
| Failovers | 3,693; 4,237; 3,293 | 2,176; 1,631; 1,659 |
| Resubmitted, thousands | 117; 135; 99 | 48; 28; 29 |

Half of the banks have a frozen home, so 900 of the failovers are necessary. With half a core for each validator the load exceeds the capacity without any halt: the p50 fell from 10.3 to 3.1 s, and neither client recovered.

## A large bank among the small ones

With all small banks and one of 15,000 transfers a second on one validator, the large bank stayed there, starved, beside two idle standbys: comparisons were off for twice the halt's length. The small banks left that validator and returned, about 450 a second.
A bank that fills its window now compares as soon as the chain advances, and a slow probe of the home starts the backoff of the return. Measured together with a faster growth of the gap, one run each:

| | Before | After |
|---|---|---|
| p99 of the last four periods of 5 s, ms | 18,352; 12,923; 10,549; 6,410 | 586; 601; 965; 1,260 |
| Failovers | 7,069 | 1,835 |

## What failed

- **Pausing every probe of a slow validator.** A freeze among validators with probes of 340 ms was then left after 2.5 s instead of 1.3. The probe after a silence and those of a search now ignore the pause. That costs the model 1.3 s at a twentieth.
- **A gap that grew with the oldest request's age.** It also held transfers in a slow chain that delivered receipts: the simulator's `saturation` had a small banks' p99 of 3,555 ms instead of 3,151. Any receipt now restarts it.
- **A gap of up to 4 s.** In the simulator's `retry-storm` at 13 validators, 2.54% of the bytes were then repeats: 2.04% with 2 s, and 1.48% without a gap. The runs on processes above had 4 s.
- **No resend on a kept connection.** A validator that returned from 10 s of silence without its submissions then held them for 14 s. They are sent again after such a silence, unless they are answered within the stall timeout or the validator is slow.
- **Holding any bank's resends for 6 s after a move in a backlog.** With `leader-only-origin` and three further misbehaviors, the settled p99 was 2,462 ms. It is 1,676 with that rule for large banks only, and with that day's changes to the core.
- **Jitter of 50 to 150%** shortened the backoff of moves, and raised the resends. It is 100 to 150%.
- **Doubling the tolerated silence with each connection.** A model tester found that a stream never reset it, so a follower kept a dead connection for 50 s, and a payment missed its timeout after a cut of 40 s behind a proxy. The time is now constant, and any byte restarts it.
- **HTTP/2 pings** were rejected on paper: the saturated thread answers them, so they show no more than a probe.

## What remains

- A small bank's probe after each seal is almost half of its requests in a healthy network. It buys the failover in 100 ms.
- A bank with over three standbys still rotates through them while their probes time out, with a handshake for each.
