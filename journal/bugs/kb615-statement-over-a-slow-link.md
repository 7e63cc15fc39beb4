# KB615: a large statement failed over a working link of 10 Mbit/s

- **Found by** a model tester of 0.5.0. A statement of 31 MB failed after 61 s with "no response", although bytes arrived without a pause.
- **Cause.** Bytes extended a stream's timeout only at 10 MB/s, and each attempt discarded its part. A part over 32 MiB was also downloaded twice, because of KB714's growing limit.
- **Fix** ([design](../hedged-reads.md)). A stream is kept while it delivers 16 KiB in each timeout, and only a comparison with a second validator replaces it sooner. At the limit on unproved entries the reader requests the statement of the next slot alone, whose hashes lead to a proof and so confirm what it holds. That limit no longer grows.
- **What failed.** Counting only the bytes of whole HTTP/2 frames: the mock sends frames of 256 KiB, which take 13 s at 20 kB/s. The socket's bytes now count too, for a bounded time.
- **Tests.** `a_large_statement_part_is_read_over_a_slow_link` (the former expected failure), `a_part_beyond_the_unproved_limit_is_confirmed_and_kept` and `honest_validators_take_at_most_one_and_a_half_times_a_plain_download`. The tester's script takes 31 s, against 28 s for its plain download.
- **Cost.** One slot's entries are downloaded twice for every 32 MiB without a proof. If no other validator proves anything, as in a halt, a faulty one can delay `Unavailable` by sending invented entries: 32 MiB at 6 kB/s take 90 minutes. The first proof of another validator ends that.
