# KB1015: a slow validator held each step of a search for a time

- **Found by** a model tester. The first validator answered only `/v1/checkpoints` after 1.7 s, and `statement --from-time` took 21 to 24 s instead of 0.2.
- **Cause.** Reads of headers, anchors and slot proofs had no [hedge](../hedged-reads.md), and each stayed below its timeout.
- **Fix.** They ask a second validator after 500 ms, like lookups, and stay with it if it is faster.
- **Test.** `reads_of_headers_leave_a_slow_validator`.
- **Cost.** They share the lookups' limit of one needless request in 2 s.
