# KB616 and KB621: a frozen validator held a large lookup for 12 s

- **Found by** a model tester of 0.5.0. With the first of four validators frozen and `--timeout 10`, a file of 1,000 rows paid nothing. Fetching the configuration from silent validators took 7 s instead of 5 (KB621).
- **Cause.** A lookup's timeout grows by 10 ms for each key, and nothing told a frozen validator from one that reads blocks. The configuration's two rounds had separate timeouts.
- **Fix.** A read with a long timeout probes its validator after 500 ms without a byte, and moves if no byte follows within the timeout of a small request. The two rounds share one timeout.
- **What failed.** Moving reads away from a validator that did not state its configuration passed a test with the mock, but not the tester's script: the avoidance of 2 s had ended before the lookup.
- **Why bytes, and not the probe's answer.** On a slow link that answer waits behind the response.
- **Tests.** `a_large_lookup_leaves_a_frozen_validator_before_the_read_timeout` and `fetching_the_configuration_takes_one_read_timeout`; both fail without the fix. The script's file takes 5.0 s instead of 14.9, and 2.5 s without the fault.
- **Cost.** Up to two status requests a second during a slow read. A validator that needs over 2 s for a status is left, as in a small read.
- **What remains.** The first lookup in a minute waits 2 s for each listed validator's configuration. Since [KB683](kb683-lookups-wait-for-a-slow-validator.md), a lookup has a hedge, and its further validators are probed too.
