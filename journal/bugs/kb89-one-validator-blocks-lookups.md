# KB89: one listed validator that was down, hung or lying blocked renewals and lookups

Model testers listed three validators, and stopped one, paused one, or let one state `pending` or `indeterminate`.

| Symptom | Cause | Fix |
|---|---|---|
| A renewed row was `indeterminate`, and blocked its file | Only the statuses of all listed validators excluded the first body | The renewal's record names the receipt (KB10). A lookup has an absence certificate beside a later use, and that use blocks no renewal's file |
| One `pending` hid a receipt | Only the highest-ranking answer was kept | All proofs are merged, and no status outranks one |
| Python timed out | It waited for every listed validator's answer | It returns once each has answered or failed |
| One `indeterminate` stopped Python's renewals | Python lacked Rust's rule | Checks ignore that status before the deadline |
| Each 1,000 rows took 3 s | Every chunk waited for the hung validator | A bulk lookup skips it after its first timeout: 20,000 rows took 15 s instead of 65 to 72 |

A test also showed that `f + 1` validators without a proof hid an honest one. Both clients now ask all listed validators about a deadline that has passed.

Tests: the table of KB40, its model test, and Python's `test_a_validator_that_is_down_or_lacks_history_stops_no_renewal` and `test_a_proof_of_expiry_is_fetched_from_beyond_f_plus_1_validators`. No test in CI covers the skipping of a hung validator, whose timeout is 12 s.
The five scripts pass. One now gives its two runs the same `state_directory`, and the Rust program of two others handles `Duplicate`.
