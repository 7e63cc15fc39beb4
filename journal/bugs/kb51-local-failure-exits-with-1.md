# KB51: a full volume gave exit status 1 while rows were pending

A model tester repeated a pending file with `--output` on a volume without free inodes. It exited with 1, and the row was paid afterwards.

The errors of opening files reached `main` unmarked. `transfer` now gives exit status 3 for any failure to read or write its results, receipts, input, genesis, key or state. KB123 made that the default for every failure.

Test: `a_local_failure_or_an_interrupt_leaves_the_outcome_open_and_sends_nothing`. The tester's script passes. Cost: a mistyped output directory, or a damaged genesis or key file, gives 3.

**With the fix disabled.** If failures are not marked as open, the test fails with exit status 1.
