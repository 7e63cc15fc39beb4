# KB162: Python gave no definite answer beside an earlier use

**Found** by a model tester. An unsent transfer's deadline was in the second window after a use of its id. Long after it, `check_transfers` and `renew_transfers` still returned `INDETERMINATE`.

**Cause.** Validators attest no absence there, and Python did not read the statement as the Rust client does (KB118). It also reported no transfer as unpaid beside another use, and could not renew a reused id.

**Fix.** `statement_absences.py` is the port. A transfer that is proved unpaid beside another use is `DUPLICATE`, or `CONFLICT` if the content differs, with `other_use`. A submission already gives those statuses that meaning, so no new one was added. `renew_transfers` takes `reuse_ids`, and Python now also runs the shared table's cases for it.
`look_up_transfers` knows no content and searches nothing, so it still returns `INDETERMINATE` with `other_use`.

**Test.** `test_an_expired_transfer_in_the_second_window_after_a_use_gets_a_definite_status`. Three tests that expected `INDETERMINATE` from a check now expect `DUPLICATE`.

**Cost.** Such a check reads about two windows of the debtor's statement.

**Superseded.** The Python client is now a [binding of the Rust client](../python-binding.md), and the code of this fix is gone.
