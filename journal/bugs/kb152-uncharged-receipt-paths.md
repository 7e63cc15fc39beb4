# KB152: receipts from the path cache were undercharged

- **Found by** a model tester.
- **Symptom.** One client resubmitted a paid transfer 10,000 times in each request, and read no response. Anonymous memory rose from 72 to 350 MiB, against a budget of 256 MiB for all clients.
- **Cause.** Each answer decodes its own copy of a cached entry, with the skipped transfers of its batch: several kilobytes after hundreds of conflicts. An answer was charged 2 KiB for its paths.
  Paths that are read from a block share that list within a batch, but those of many batches were undercharged too.
- **Fix.** A copy is charged before it is decoded. Without that memory the request reads the block, so the cache causes no refusal of its own. Shared proofs are charged where they exceed the answers' 2 KiB.
- **Test.** `each_copy_of_cached_paths_is_charged` and `the_shared_proof_of_each_batch_is_charged`. In the tester's case the memory now rose from 96 to 116 MiB.
- **Cost.** A cache hit is charged three times its entry's size.
