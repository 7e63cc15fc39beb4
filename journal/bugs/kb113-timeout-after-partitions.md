# KB113: earlier partitions lengthened a halt on stale sockets

- **Found by** a model tester. A regression from the fix of KB70.
- **Symptom.** After three partitions, the chain halted for 48 s instead of 6 when all existing connections lost their packets. After six, it halted for 96 s.
- **Cause.** Each expiry doubled the link's acknowledgement timeout, whether the path was slow or partitioned, and only time reduced it.
- **Fix.** Each new connection measures a round trip that ends with the peer's greeting, and reverts the doublings that four such round trips do not need. A dialer measures from the end of its handshake, an acceptor from the start.
- **Rejected.** A cap: it restores KB70. The transport's estimate: it omits the delay behind a TCP proxy. A dial's duration: it includes part of the partition.
- **Tests.** `an_earlier_expiry_does_not_lengthen_the_timeout_on_a_fast_path` and `a_round_trip_reverts_only_the_doublings_that_it_does_not_need`.
- **Cost.** A path that is fast during each handshake and later stalls for over 6 s reconnects at each stall, as in release 0.3.1.
- **A lead that did not reproduce.** A model tester suspected that the reverted doubling keeps closing a narrow link whose greeting is fast. Two pairs of validators were joined by lossless queues, and given 300 kB of transfers.
  At 20, 8 and 4 kB/s, TCP links closed only in the first minute, and the chain advanced. At 4 kB/s, 0.3.1 closed them throughout and advanced by one slot in seven minutes.
  At 2 kB/s, and at 20 kB/s with QUIC, they closed once and did not connect again within seven and three minutes. That is [KB186](kb186-dials-congest-a-narrow-link.md).
