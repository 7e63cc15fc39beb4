# KB126: a restart long after an override halted the chain again

Found by a model tester. Three of four disks were lost, and two validators overrode their floors before the intact one had answered. A restart of all a minute later left both awaiting a floor.

**Cause.** An override continued from the highest watermark among the answers so far. The late peer kept a higher one from the lost disk, which every later start took for a rollback.

**Fix.** An override continues from a position whose floor is `3W + 1` above the finalized slot. That floor is not applied, and exceeds every earlier one, which was at most `2W` above a slot of the window.
Adopting late answers was rejected: it fails if the peer stays silent until after the next restart.

**Test.** `an_override_without_the_intact_peers_answer_survives_a_restart`, and the tester's script.

**Cost.** If that validator loses its disk again within `W` slots, its floor is up to `W` slots higher.
