# KB620, KB867: exit status 1 for an outage or an interruption

**Found by** two model testers. In a halt `blocks`, `statement` and `verify --unpaid` exited with 1 (KB620), and so did `settlement settle` after SIGINT, although its record took effect (KB867). A lead added a missing role.

**Cause.** Status 3 depended on a list of commands and on one error, and each interruption had a plain message.

**Fix.** One rule in `main.rs` for every command but the servers: `Unavailable`, `Unauthorized` and the new `Inconclusive` give 3. `run_until_interrupt` always fails with the last.
So do a `--to` beyond the tip, an ended set's proof offline, a receipt of version 1, and the timeout of `configuration submit`.
`verify --unpaid` reports an outage unless a row is `paid`, and no longer takes a refused lookup for the absence of a cancellation.

**Kept at 1.** `status`, whose verdict is readiness; a row of `--unpaid` that a complete check does not prove unpaid; and a range that an offline input does not cover. No repeat changes the last two.

**Tests.** `an_outage_has_another_exit_status_than_an_invalid_file`, `an_interrupted_command_has_the_exit_status_of_an_outage`, and the halt in `cycles_close_under_load_and_kills_and_their_positions_equal_the_blocks`.

**Cost.** A job that expects 1 in those cases must accept 3.
