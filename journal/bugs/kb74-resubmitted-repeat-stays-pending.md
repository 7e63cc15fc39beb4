# KB74: a resubmitted repeat stayed `pending`

A model tester resubmitted a body that needs a `repeat_receipt`. Each answer after the first took 16 s, and polling never got one. With a resubmission every 5 ms, some bodies stayed `pending` with no block to come.

1. The receipt's paths were kept only for the requests that were waiting, so each later request needed another block. Its batch had the same digest, which pools ignore for 64 slots.
   Every validator now remembers where blocks skipped at least the last 28,000 repeats, and builds the receipt from that block.
2. A submission could reach the core between a block's publication to the API and its report to the core. The core took that block for the submission's decision, and the API's entry had missed it.
   The ledger thread and submissions now share a lock. Reporting to the core first was rejected, since the validator could then be ready before it had published the block.

Test: `a_body_that_outlives_its_entry_is_answered_only_after_a_block_has_skipped_it` requires the answer without another block, and after a restart with one. `submissions_and_the_publication_of_blocks_exclude_each_other` fails if either thread omits the lock; it does not reproduce the race.
Both scripts pass; a resubmission is answered in under 0.1 s by any validator.

Cost: 2 MiB, and a submission can wait for one block's publication. A body that the validator no longer remembers takes another block, and up to 16 s if an equal batch was finalized just before.
