# KB862: the feed delivered a readable payment without its details

Found by a model tester. The gateway's validators lagged, its observer served a payment under a key that they did not know yet, and the cursor passed it.

**Cause.** A lagging validator's "no later configuration" counted as proof that the key does not exist.

**Fix.** A page with an unknown key needs the directory that is proved to be in force, as a payment does. Otherwise the feed and both reports answer 503.

**Test.** `tests/gateway/test_feed.py`, `test_a_key_that_lagging_validators_lack_defers_the_feed`.

**Cost.** In a halt, a transfer that names a key which does not exist holds back its page.
