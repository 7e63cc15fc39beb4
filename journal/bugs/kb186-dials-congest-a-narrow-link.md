# KB186: the dials themselves kept a narrow link down

- **Found by** a model, as a lead of KB113.
- **Symptom.** Over 2 kB/s, links closed once and did not connect again.
- **Cause.** Each end dialed four times a second and abandoned most dials after 2 s. Once answers took longer, each dial also caused up to seven SYN-ACKs and their resets: 2.5 kB/s in each direction, measured. So the queue, and the round trip, grew without bound.
- **Fix** (`path_state.rs`). After 48 unanswered dials the interval is 2 s. From a kernel round trip of 1 s until 30 consecutive faster samples, it is 10 s, the links send no padding, and a fast greeting reverts no timeout.
- **Rejected.** An interval that grows with the outage: it delays the recovery from every long partition.

Real packets between two pairs of validators passed a FIFO queue of 2 kB/s, from slot 8 on. One run each. The first minute with a new slot:

| Queue and load | Before | Only the interval of 2 s | Also no padding and no reverting | Also the interval of 10 s (chosen) |
|---|---|---|---|---|
| For each pair, unlimited, 9 kB | None in 20; queue 908 s | 6 | 5 | 4 |
| For each pair, 5 s, 9 kB | 7 | 6 | 5 | 4 |
| For each pair, unlimited, 300 kB | None in 10; no link | None in 12 | 12 | 16 |
| For each pair, 5 s, 300 kB | None in 10 | 6, and only one slot in 12 | 15 | 10 |
| One for all four pairs, unlimited, 300 kB | None in 10; no link; queue 1,057 s | None in 12; queue 186 s | None in 30; queue 515 s | None in 21; all lanes up; queue 7 s |
| One for all four pairs, 5 s, 300 kB | None in 10 | None in 12 | None in 30 | None in 21; links keep closing |

- **A regression, KB189.** At first, and in the table, a path stayed slow for ten minutes. A model tester showed that one latency spike then delayed the recovery from later partitions by up to 6.8 s, and restored KB113 with a halt of 48 s.
  Its cases now give 0.2 s and 6.2 s, and the first two rows give minutes 4 and 5.
- **Limit.** The last two rows leave 0.5 kB/s for each pair. In that halt the core sent about 0.9 kB/s to each peer, mostly watermarks, checkpoint votes and statuses, so its messages' delay keeps growing ([KB270](kb270-periodic-messages-fill-a-narrow-link.md)).
- **Tests.** `dials_become_rare_while_a_peer_does_not_answer` and `a_fast_handshake_does_not_shorten_the_timeout_on_a_slow_path`. The omitted padding has none.
- **Cost** (calculated). After a partition of over about 18 s, the first SYN can be up to 1 s late instead of 0.25 s. On a slow path it can be 8 s late, and a failure takes as long to detect as before KB113.
