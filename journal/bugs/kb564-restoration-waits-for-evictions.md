# KB564: a paused restoration waited for the interval of evictions

- **Found by** a model, when `a_second_disk_replacement_is_urgent_until_a_quorum_holds_the_chain` passed or failed with unrelated changes ([KB411](kb411-validator-below-its-floor-counts-as-a-voter.md)).
- **Cause.** The restoration of old blocks pauses at `max_unevicted_bytes`, and only the eviction task ends the pause. That task runs every 10 s. So a validator with a cold store restored at most 2 GiB in 10 s, and the test, whose limit is one byte, one piece.
- **Fix.** A restoration that reaches the limit requests an eviction, which the next append starts. A failing store gets one request for each piece, so none while the pause lasts.
- **Measured.** In the simulator an empty disk restores 160 slots in 4.1 to 7.3 s instead of 88 to 194 s, on eight seeds.
- **The untraced failure** of that test's last step was the test's mistake. It required that no validator holds the chain while all cold stores are down. With a fast restoration that step came at 77 s, when one validator had evicted nothing and rightly counted as a holder. The test now waits until all four have evicted a segment.
- **Tests.** `a_paused_restoration_does_not_wait_for_the_interval_of_evictions` and `a_paused_restoration_requests_one_eviction`.
