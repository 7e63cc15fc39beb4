# KB162: Python gives no definite answer beside an earlier use (open)

**Found** by a model tester. An unsent transfer's deadline was in the second window after a use of its id. Long after it, `check_transfers` and `renew_transfers` still returned `INDETERMINATE`.

**Cause.** Validators attest no absence there, and Python does not read the statement as the Rust client does (KB118). It also has no status for a transfer that is proved unpaid beside another use, and no option to renew a reused id.

**Left to do.** Both additions to its interface, and the port of `statement_absences.rs`; none was tried. The answer is open, never wrong. `delmora transfer status` gives the definite one, and `submit --reuse-ids --previous-date` renews the row.

**Test.** `test_an_expired_transfer_in_the_second_window_after_a_use_gets_a_definite_status` is expected to fail.
