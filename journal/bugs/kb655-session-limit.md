# KB655: a token's session limit failed half of a file

Found by a model tester. With four sessions, 2,440 of 5,000 rows stayed `unknown`.

**Cause.** Each of eight concurrent calls opened a session, and `CKR_SESSION_COUNT` failed its bundle.

**Fix.** The call waits for a session of its process, and asks the token again every 100 ms until its timeout.

**Test.** `tests/gateway/test_tokens.py`, `test_a_session_limit_only_delays_a_file`. No cost.
