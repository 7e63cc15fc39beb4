# KB921: a short delay beside crashes causes coin views for minutes

Found by a model tester on real processes, also with release 0.5.0. Open.

- **Symptom.** Two of seven validators are down, and two others are slow for 4 s. The p99 then returns to between 3 and 8 s again and again. It had not ended after two minutes. No transfer is lost.
  It also arose without any delay, in one of five runs of `peak-region-outage --validators 7` on each of two builds, and its counters appear in the simulator on slow disks.
- **Cause, from the counters and the code.** The delayed leaders become suspects (L6), and stay so for 2,400 slots, since nobody waits for their views. Unreachable leaders are skipped too, which leaves `f + 1` proposers.
  Once `n + 1` blocks lack one of those, L5 times out all leader views of the imminent slots.
- **Not tried yet.** Limit the suspects and the unreachable leaders to `f` together, or stop skipping suspects before L5 applies. Skipped flooding origins (L4) should count in the same limit. It was found too late to check a change against the attack scenarios.
- **Test.** `a_short_delay_beside_f_crashes_causes_no_later_coin_views`, an expected failure. All four of its seeds have 413 to 909 such timeouts from 20 to 60 s after the delay.
