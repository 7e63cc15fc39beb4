# KB526: a token that returned was not found, and Python had no timeout

Found by a model, in the [check of settlement](../settlement-check.md).

**Cause.** Some modules list their tokens only in `C_Initialize`, and `C_Finalize` was never called because it ends the sessions of other keys. Only asynchronous callers had a timeout.

**Fix.** All keys of a process share a module's sessions, so it is known when none is in use. After a new session has failed, the module is then finalized and initialized again, unless other code of the process initialized it. The timeout is inside `Pkcs11Key`.

**Tests.** `tests/gateway/test_tokens.py`, `test_a_gateway_finds_a_token_that_has_returned`; `clients/python/tests/test_pkcs11.py`, `test_a_hung_login_times_out_and_blocks_neither_later_calls_nor_the_exit`.

**Cost.** While one token is missing, the other tokens of its module log in again after each failure. A module with a hung call is not finalized, which the standard leaves undefined.
