# KB214: `blocks --follow` ignored SIGINT in an outage

**Found by** a model tester. If no validator answered at its start, it ran for 57 s after the signal and left an empty file.

**Cause.** It resolved its range before it polled the signal. `statement` had the same order.

**Fix.** Both poll the signal meanwhile, and write the output of an empty range.

**Test.** `a_follower_stops_before_any_validator_has_answered`.
