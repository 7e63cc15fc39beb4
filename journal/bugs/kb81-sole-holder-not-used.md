# KB81: blocks that few peers hold are never restored

Found by a model tester, on release 0.3.1.

**Symptom.** Two of three running validators lost the same segment. Neither restored it from the third, which served it throughout.

**Cause.** Storage reports a new gap before it has read the chain hash from the block above it. The fill started without that hash, waited for `f + 1` equal replies, and ignored the later reports that had it.

**Fix.** A fill that still waits for its chain hash starts again when a report supplies one.

**Test.** `a_block_that_one_reachable_peer_holds_is_restored`. The tester's script restores the segment in every attempt.

**Cost.** None.
