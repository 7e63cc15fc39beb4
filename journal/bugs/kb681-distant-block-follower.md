# KB681: a block follower in another region fell behind at the peak

- **Found by** a model tester of 0.5.0, on 100 machines. One stream carried 19 MB/s over 100 ms, where the chain produced 65.
- **Cause.** Linux limits a send buffer to 4 MB, and the stream used one connection. A slow stream moved to the next listed validator, whatever its distance.
- **Fix.** If a response has blocks of 1 MB or more and 1 MB in flight, the follower requests each block on one of six connections, and its proof beside it. A slow link or validator has less in flight, and gets no further connection. Eight small blocks end this. It needs only routes that release 0.5.0 has.
  A late stream is [compared](../hedged-reads.md) with the other validators in turn, from the third race on in the order of their round trips. That order has no test and no measurement.
- **Rejected.** `SO_SNDBUF`: `net.core.wmem_max` limits it, by default to less than autotuning reaches.
- **Measured** with one validator and the reader on three shared cores, in two network namespaces 100 ms apart with an MTU of 60,000, TLS, and the kernel's buffer limits. The load was 15,300 transfers a second of 4,200 bytes: the bytes of 300,000 of 215, but not their processor time. The readers were development builds, and alternated.

| `delmora blocks --follow` | Before | After |
|---|---|---|
| Lag after 20 s, s | 18.1, 14.5, 18.3 | 1.3, 1.3, 1.0 |
| Highest lag, s | The same | 1.3, 1.5, 2.0 |

  An earlier run, while tests used the same cores, lagged by up to 5.3 s.
- **Tests.** `only_a_response_that_its_send_buffer_limits_gets_stripes`, `stripes_yield_the_chain_in_order`, `stripes_release_no_false_block`.
  Two mutations passed those: never switching to stripes, and not verifying a striped block's certificate. `a_response_that_its_send_buffer_limits_continues_in_stripes` and `a_block_that_is_checked_ahead_of_its_turn_needs_a_quorum` fail for them.
- **Cost.** Up to six further connections and blocks in flight, and one request for a proof for each block.
