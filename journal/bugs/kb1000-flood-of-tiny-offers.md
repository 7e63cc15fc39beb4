# KB1000: tiny offers slowed a chain with large blocks for minutes

- **Found by** a model tester, with one faulty validator and blocks of 32 MB. Release 0.5.0 has it too.
- **Symptom.** With 500,000 offers of 44 bytes in each pool, the chain made under one slot a second. Offers expire by slots, so that outlasted the flood.
- **Cause.** Only bytes bounded the pool, and each block and proposal passes over all entries.
- **Fix.** Offers under 16 kB also have a credit by count: an origin seals within 256, and a pool accepts 768 of each origin.
- **Not chosen.** A minimum charge of 1/2,048 of a block. At 32 MB, the small batches of 100 honest origins would take all of the least credit (calculated).
- **Tests.** `a_pool_limits_the_small_offers_of_each_origin_until_a_block_takes_one` and `an_honest_origin_stays_within_the_limit_on_small_offers_in_a_long_stall`.
- **Cost.** In a stall of over a minute an origin keeps new transfers unsealed. An origin of release 0.5.0 does not, so after three minutes new pools refuse its offers until blocks have taken the earlier ones.
