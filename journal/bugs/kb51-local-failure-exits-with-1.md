# KB51: a full volume gave exit status 1 while rows were pending

A model tester repeated a pending file with `--output` on a volume without free inodes. It exited with 1, and the row was paid afterwards.

The errors of opening files reached `main` unmarked. `transfer` now gives exit status 3 for any failure to read or write its results, receipts, input, genesis, key or state. Only an input or config file that does not exist, or whose content is invalid, gives 1.

Test: `a_local_failure_or_an_interrupt_leaves_the_outcome_open_and_sends_nothing`. The tester's script passes. Cost: a mistyped output directory, or a damaged genesis or key file, gives 3.

**Two more cases.** A model tester got exit status 1 for a pending row if a spreadsheet had saved the `--output` file, or the runtime had no file descriptors. Every failure to open the result files or to start the runtime now gives 3. The same test has the first case, and the tester's script passes for both.
