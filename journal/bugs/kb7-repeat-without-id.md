# KB7: "run the command again" paid a transfer without `--id` twice

A model tester submitted a single transfer without `--id` in a halt, got exit status 3, and repeated the command as the manual says. Each run generated its own id, and both were paid.

With `--config`, a single transfer now needs `--id`; the error offers a new UUIDv7. A devnet, which moves no money, and `--dry-run` still generate one.

Test: `a_local_failure_or_an_interrupt_leaves_the_outcome_open_and_sends_nothing`. The tester's script passes. Cost: scripts that relied on the default have to pass an id.
