# KB1063, KB1074, KB1075: the guards of a file missed a payment

Found by a model tester. Release 0.5.0 has none of these guards.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| KB1063 | `100` was paid after `R100`, and a reference that was paid under its dated id was `cancelled` | The guard asked one validator, and only about the first id, so a lag, a lie, a retry or a renewal hid the payment | It looks up the whole chain at `f + 1` validators | `a_payment_under_another_id_is_found_through_its_chain_and_at_any_validator` |
| KB1074 | `cancel` printed `cancelled` for `100` after `R100` was paid | Only `submit` ran the guard | `cancel` of a file runs it too. `--id` has no content to compare | `a_changed_form_of_a_paid_reference_is_not_cancelled` |
| KB1075 | A reused id did not stop its file | A row whose date had not come was not looked up | It is, if the file has a row that is due | `a_reused_id_in_a_row_whose_date_has_not_come_stops_its_file` |

**Cost.** `cancel` asks `f + 1` validators instead of one about one or two dated ids for each reference, and waits for their absences if the date is old. Not measured.
