# KB566: no test forced the race of the scrub with a segment's last commit

- **Found by** a model, as a failure in 3 of 240 runs. [archive.md](../archive.md#the-scrub-recreated-an-evicted-segment) has the cause and the fix.
- **Test.** The simulated disk can now run a callback before a read returns. `scrub_does_not_repair_a_segment_whose_last_commit_overlaps_its_read` commits the segment's last slot in it, and fails if the scrub asks after its read whether the segment is complete.
