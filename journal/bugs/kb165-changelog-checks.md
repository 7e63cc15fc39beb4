# KB165: two checks in the changelog did not work

Model testers ran the checks for the wrong answers of release 0.3.1.

| Check | Fault | Now |
|---|---|---|
| `transfer status` on a CSV file that 0.3.1 may have misread | A lookup skips the rules for ambiguous rows, so it confirmed EUR 1.00 for `1,250` | `transfer submit --dry-run`, which the tester saw refuse all three of its files |
| `transfer status --reuse-ids` | That command has no such option | `transfer status` with the row's date |

Only the text changed, and no test runs the changelog's commands.
