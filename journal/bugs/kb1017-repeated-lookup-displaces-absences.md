# KB1017: a repeated lookup made other clients' proofs of expiry fail

- **Found by** a model tester. One client repeated the same lookup of 1,000 ended ids on 48 connections, and 1 to 4% of another's lookups got 503 after 5 s. Release 0.5.0 has it too.
- **Cause.** A late signature for one request completed the next with the same digest, so the open requests no longer bounded a peer's queue. At 32 entries it dropped the oldest, which could be another client's.
- **Fix.** A validator does not queue an assertion that the same requester has queued already, and only renews that entry's deadline.
- **Test.** `repeats_of_a_queued_assertion_displace_no_other`.
- **Cost.** Up to 32 comparisons for each request. Peers of release 0.5.0 still drop such entries.
