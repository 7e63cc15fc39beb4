# KB217: a JSON amount was multiplied by 1,000, and smaller faults of `transfer`

**Found by** a model tester.

| Fault | Cause | Fix |
|---|---|---|
| With `--decimal-separator comma`, `"amount_minor":125.000` was 125000, and `"amount":1.125` was refused | JSON numbers were parsed as localized text | Their point is always decimal |
| A title with three cells was refused | Any three fields counted as a row | A row also needs a currency or two numbers |
| Dates such as `31-12-2026` and `12/31/2026 0:00` were refused | The formats were missing | They are read if unambiguous |
| An empty `--batch-id` or `--id`, and an unknown `--member`, gave exit status 3 | They were not marked as invalid input | They give 1 |
| `--dry-run` needed a key | It collected the keys first | It checks them only if one is configured |

**Unchanged.** A row whose debtor has no configured key gives exit status 3. A valid row under the wrong config file looks the same, and an earlier run may have sent it, so 1 would be a wrong answer.

**Tests.** `the_decimal_separator_does_not_apply_to_a_json_number`, `a_line_above_the_header_is_skipped_unless_it_resembles_a_row`, `a_date_that_a_spreadsheet_saved_is_read_if_it_is_unambiguous`, and `payments.rs` of the testbed tests.
