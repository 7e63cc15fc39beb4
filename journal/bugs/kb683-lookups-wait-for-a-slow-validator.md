# KB683: lookups waited for a slow validator

- **Found by** a model tester of 0.5.0, on 100 machines: a p99 of over 2 s at a validator that was short of CPU, against 0.5 s at others.
- **Cause.** A lookup asked one validator until its timeout, and returned to it after each avoidance.
- **Fix** ([design](../hedged-reads.md)). After 500 ms it also asks the next validator, and reads move if that answers first. A token bucket allows four hedges at once and one in 2 s, and refunds those that win. A read that times out first asks the validators that are missing from `f + 1`.
- **Tests.** `a_lookup_asks_a_second_validator_if_the_first_is_slow` (the former expected failure), `reads_leave_a_slow_validator_whenever_they_return_to_it`, `validators_that_are_all_slow_get_one_more_request_in_two_seconds` and `a_read_tries_f_plus_one_validators_before_it_fails`.
- **A regression.** The hedge first replaced the probes of KB616. A model tester showed that two silent validators of seven then held a lookup for 12.6 s, so both requests are probed again: `two_silent_validators_do_not_hold_a_large_lookup_for_its_timeout`.
- **Cost.** A failing read can take 2 s longer than `read_timeout`.
- **What remains** is [KB931](kb931-lookup-waits-for-a-further-validator.md).
