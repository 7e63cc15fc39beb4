# KB123: local failures gave exit status 1 while a row was pending

**Found by** a model tester, with a results file that a spreadsheet had saved, and with no free file descriptors. The row was paid afterwards.

**Cause.** Exit status 1 was the default, and KB51 marked only the failures that it foresaw.

**Fix.** The default of `transfer` is now 3. Status 1 needs final rows, or the marker `InvalidInput`, which only the checks of rows, totals and arguments set.
A CSV output is recognized whatever its byte order mark, quotes, separators and line endings.

**Tests.** `a_local_failure_or_an_interrupt_leaves_the_outcome_open_and_sends_nothing` and `an_output_that_a_spreadsheet_saved_is_replaced`. The tester's script passes.

**Cost.** A mistyped input path, a missing devnet and an invalid config file give 3 instead of 1: an unmounted or full volume looks the same.
