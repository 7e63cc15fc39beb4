# KB651: restarts and new key objects repeated a wrong PIN

Found by a model tester. The shipped unit locked a token in 9 s, and so did a Python process that loaded its key for each job.

**Cause.** The refusal was remembered in one key object, and the gateway exited after it.

**Fix.** Refusals are kept for the process, by token label and PIN, and a forked child inherits them. A gateway whose PIN was refused keeps running, unready, and logs in once `pin_file` changes. No process spends the last try (`CKF_USER_PIN_FINAL_TRY`), which covers repeated commands on tokens that report it.

**Tests.** `tests/gateway/test_tokens.py`, `test_a_gateway_waits_for_a_corrected_pin` and `test_a_command_names_the_fault_and_tries_no_pin`; `clients/python/tests/test_pkcs11.py`, `test_a_process_and_its_child_try_a_refused_pin_once`.

**Cost.** With one try left, even the correct PIN needs one login with the token's own tool.
