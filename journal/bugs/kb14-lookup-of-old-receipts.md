# KB14: a lookup of old receipts failed on every attempt

- **Found by** a model tester, from a suspicion in the notes.
- **Symptom.** On a disk of 20 MB/s, a lookup of 120 transfers in 120 full blocks got 503 after 10 s, each time.
- **Cause.** All blocks of a request shared one timeout, and a failed or cancelled request discarded what it had read.
- **Fix.** A lookup's timeout starts again with each block that it completes. A request that has run for 0.5 s also puts the paths that it reads into a cache of 4 MiB, so a client that times out first finds them at its retry.
- **Rejected.** Partial results with `overloaded`: released clients treat that status in a lookup as an invalid response, and they time out before the validator would send it.
- **Limit.** A retry still reads each slot's summary and proof. The cache is shared, so other clients' slow requests can evict a retry's entries.
- **Tests.** `slow_lookups` in `delmora-api`.
- **Cost.** Up to 4 MiB, charged to the clients' memory. A lookup lasts as long as its client waits.
- **Result.** The tester's case passes at the first attempt, after 15.7 s.

**Still open.** With WAL writes of 250 ms, a halt's backlog had not cleared after 85 and 101 s in two runs.
