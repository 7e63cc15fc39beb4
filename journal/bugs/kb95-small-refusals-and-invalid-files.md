# KB95: small refusals and invalid files

**Found by** two model testers. Their five scripts pass. None of the fixes has a cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| VES was refused | `iso_currency` lists it as replaced by VED, but both are current | An exception | `accepts_only_current_codes` |
| `reconcile --compare` refused a CSV statement with the remittance `1.23457E+17`, or one that looks like rows | The checks for damaged payment files ran on exports | They skip a file with an export's header | `an_export_is_read_whatever_text_its_transfers_have` |
| A range without slots gave an empty file, which `verify` called truncated | The trailer and the end line need a block | One line that says so. `verify` reports that it proves nothing | `a_range_without_slots_gives_a_file_that_says_so` |
| A last line that a full disk cut hid all other receipts | Only the appender knew torn lines | All readers skip one with a warning, also if zeros follow it | `a_torn_last_line_hides_no_other_receipt` |
| A full `state_directory` stopped lookups after a configuration change | One of two callers treated the failed write as fatal | It is a warning, in both clients | Python's `test_stored_proofs.py` |

Each test fails with its fix reverted. For the empty range, only the recognition by `verify` was reverted; for the torn line, only Rust's reader; and for the full directory, only Python's warning.
