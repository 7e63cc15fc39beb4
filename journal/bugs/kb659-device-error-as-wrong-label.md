# KB659: a device error was reported as a wrong label

Found by a model tester. The error of `C_GetTokenInfo` was discarded.

**Fix.** If no token matches, the first such error is reported with its slot.

**Test.** `tests/gateway/test_tokens.py`, `test_a_command_names_the_fault_and_tries_no_pin`. No cost.
