# KB270: periodic messages fill a link of 0.5 kB/s

- **Found by** a model, as the limit of [KB186](kb186-dials-congest-a-narrow-link.md).
- **Symptom.** Real packets between two pairs of validators passed a FIFO queue for 20 minutes, with 9 kB of transfers. At 1 kB/s the chain gained 41 slots. At 0.5 kB/s it gained none, with an unlimited queue or one of 5 s.
- **Cause.** A validator that is behind sends each peer a status, a watermark and a checkpoint vote in every status period, whatever the link has delivered. With four validators that is about 0.9 kB/s.
  Votes wait behind them in an ever longer queue. Dials take another 0.4 kB/s while the lanes are down.

Two changes were tried in the simulator, which counts no packet headers. The table shows whether an idle chain gains a slot in its second ten minutes.

| Bytes a second for each peer | 100 | 250 | 500 |
|---|---|---|---|
| Unchanged | No | No | No |
| The watermark and the checkpoint vote only every 8 s | No | No | Yes |
| A status period of 4 s | No | Yes | Yes |

- **First attempts.** Both confirm the cause, but only lower the rate that a link needs, so neither is merged. The second also slows the detection of failed leaders, which counts on the period.
  Progress at any rate needs every repeated message, dial and keepalive to wait for the delivery of its predecessor.
- **Fix.** The status period is at least the quorum's round trip, which includes the queues. So about one status, watermark, checkpoint vote and health report is in flight on each link, and nothing changes below a round trip of 500 ms.
  The failure detector uses the same period. The chain then advances at 500 and 250 bytes a second, and not at 100 or 50.
- **Limit.** Round trips count up to 10 s, and requests are repeated within a bounded time, so some rate is always too low. Which messages fill 100 bytes a second was not traced. Real packets were not tried again.
- **Cost.** After a delay of seconds has ended, the next status can take as long as that round trip, at most 10 s.
- **Tests.** `the_chain_advances_over_links_of_500_bytes_a_second`, which was the expected failure, and its variants for 1,000 and 250.

`the_chain_advances_over_links_of_100_bytes_a_second` is expected to fail.
