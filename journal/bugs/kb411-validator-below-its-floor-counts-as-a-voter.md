# KB411: a validator below its signing floor counts as a voter

Found by a model in a campaign of four validators. Fixed. Release 0.4.0 has the same code.

**Cause.** A validator joins a single timeout if the others are no quorum (L4). That count includes a responsive validator whose floor forbids it to sign the slot.
With exactly a quorum able to sign, one validator's early timeout then ends a view, and the others wait for their deadlines, which grow to 8 s while most views fail.
The seed had a validator with a `max_leader_timeout_ms` of 60. With slots of 1 s and a floor 128 slots ahead, its chain was 13 slots short after 180 s.

**Tried.** `Peers::has_quorum_without` left out a validator whose status has a floor at or above the slot. That passed the test below and 2,000 seeds.
But `a_second_disk_replacement_is_urgent_until_a_quorum_holds_the_chain` then failed: the chain kept its schedule, and the full recovery did not end within 180 s.
The first guess was another bug, in the restoration of blocks.

**Fix.** The same change, made with the [failure detector](../failure-detector.md). The second test passes with it, at a timing that the detector has changed; the slow restoration below is not fixed by it.

**Test.** `a_validator_below_its_floor_does_not_make_the_others_wait_for_their_deadlines` requires 76 of 80 slots, and got 9 before.

**The slow restoration is no deadlock.** A trace of that test shows the gap shrink by one piece, of 1 or 16 slots, about every 20 s. Its `max_unevicted_bytes` of 1 pauses the restoration until the next eviction, so the first pieces' size decides whether 180 s suffice.
