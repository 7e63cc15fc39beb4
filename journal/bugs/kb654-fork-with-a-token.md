# KB654: a forked child hung on the token

Found by a model tester. A child of a parent that was logging in never signed, and other children used their parent's session.

**Cause.** The child inherited a locked mutex and the idle sessions.

**Fix.** Threads, locks and sessions belong to a process id, so a child starts with none and calls `C_Initialize`. Python's `fork` waits until each call of a module has returned or timed out.

**Test.** `clients/python/tests/test_pkcs11.py`, `test_a_child_that_is_forked_during_a_login_initializes_the_module`.

**Cost.** A `fork` waits for a signature, at most 10 s.
