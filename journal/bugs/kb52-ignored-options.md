# KB52: options were accepted and ignored

**Found by** a model tester. `reconcile --member 0 --date D` printed the position of the whole chain, and `verify --receipts` ignored wrong control totals.

**Cause.** The options of transfer files were part of both commands without requiring a file.

**Fix.** Each needs `--compare` or `--unpaid`. `verify` also refuses `--replay` without blocks, `--cold-store` without a directory, `--timeout` with `--genesis`, and `--unpaid` with `--receipts`, which clap had allowed because it waives a requirement that conflicts with a given argument.
`transfer status` applies the totals to a receipts file.

**Test.** `an_option_without_effect_and_a_row_without_debtor_are_refused`. The tester's script passes.

**Cost.** A job that passes such an option now fails until it is removed.

**With the fix disabled.** Without the options' requirements, the test fails at `reconcile --date`.
