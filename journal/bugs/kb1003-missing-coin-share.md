# KB1003: a validator without a coin share did not report it

- **Found by** a model that read the code; a simulation confirmed it.
- **Cause.** A validator that is down during a key generation accuses no dealer, so a bad share stays in the key. It then signs no coin share until the next generation.
- **Effect.** It votes as usual. A quorum has reviewed the key, so any honest quorum has `f + 1` valid shares.
- **Fix.** `/readyz` has the warning `no coin share`.
- **Test.** `validators_that_missed_the_review_of_a_bad_share_report_that_and_the_chain_advances`.
