# KB54: SIGINT was lost, and the file was paid

A model tester interrupted `transfer submit` while it waited for the receipts file. It kept waiting, and sometimes paid. `statement --follow` lost a signal in its first seconds.

Fetching the configuration installed tokio's handler for the life of the process, and nothing listened until the next runtime. That step now installs none. `transfer` has one listener for the whole command, reads its files on another thread,
and polls the lock of a batch record. A followed export listens from its start.

Test: `a_local_failure_or_an_interrupt_leaves_the_outcome_open_and_sends_nothing`; `--follow` has only the tester's script. Both scripts pass. Cost: SIGINT ends the other commands by its default action while they fetch the configuration.

**With the fix disabled.** If the input is read on the thread that listens for SIGINT, the test fails because the command does not end.
