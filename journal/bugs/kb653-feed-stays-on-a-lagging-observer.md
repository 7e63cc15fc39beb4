# KB653: the feed stayed on a lagging observer

Found by a model tester. Its delay had grown to 26 s when the run ended.

**Cause.** Each poll ended at its first payment, before its follower had measured the lag.

**Fix.** That of [KB632](kb632-feed-stops-at-an-idle-range.md): a poll whose last proved block is over 3 s old probes the validators' latest slot. An endpoint that does not prove it within its timeout is left. Keeping the lag monitor across polls was not needed.

**Test.** `tests/gateway/test_feed.py`, `test_the_feed_overtakes_a_lagging_observer`.

**Cost.** A gateway whose clock is 3 s ahead makes that probe in each poll.
