# KB891: an observer that restarted in a halt left the last payments `indeterminate`

**Found by** a model tester, before any release had it. The fix of [KB13](kb13-retired-keys-prove-expiry.md) requires a quorum's proof for a receipt that is over a minute old, and the observer's sources had those votes.

**Cause.** After a start, an observer fetched the votes of only the last 8 slots. The others of the window relied on their anchors, which a halt withholds.

**Fix.** It fetches the skipped slots of the window whenever no new slot is open.

**Test.** `an_observer_that_starts_in_a_halt_has_the_votes_of_the_whole_window`.

**Cost.** Up to 56 more requests after a start or a lag.
