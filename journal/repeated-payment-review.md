# Review of repeated payments and negative answers

A model that did not write the fixes of [repeated-payments.md](repeated-payments.md) tried again to get a double payment, a false "no", a leak between members, or a
signature without consent. It acted as a careless but honest user, with the commands and the Python client against four validator processes and a deduplication window `w` of 20 s.
Each run ended with a search of the member's statement for repeated ids. Lying validators were the client's mocks, and a proxy that replays a true lookup response.
The Rust client ran inside the commands; its `renew_transfers` was tested only against the mocks.

## What failed

| Steps | Result | Fix and test |
|---|---|---|
| A row expires under `OLD`, and is renewed and paid. Over `3w` later, the original command runs again, and then the documented `--date NEW --previous-date OLD` | `expired`, and then **paid twice**, also with Python's `renew_transfers`. The search skipped the time between the old deadline and the last three windows. The mock found a later use at any age, unlike a validator, so no test could fail | The search has no gap, and the mock has a validator's limits. `a_renewed_row_is_found_under_its_old_date_at_any_age` |
| The same within one window, and the first validator answers with the true absence certificate of `OLD` | `expired` for a paid row, because a proof ends a lookup. Found by reading | An expired id is also looked up without a deadline, which asks several validators. The same test, and `test_a_proof_of_absence_hides_no_renewal` |
| `status --id X --date OLD` after a renewal | `id_in_use`, exit status 1, with the advice to use a new id | `finalized`, with the time of the payment. The same test |
| A UUIDv7 is paid without a date, and `5w` later with `--date` | **Paid twice**, although the id states its first date | One more probe. `a_uuid_v7_that_was_paid_at_its_own_time_is_found_beyond_the_horizon` |
| A second renewal | The docs required a file of only the expired rows, with the second date as `OLD`. With the whole file, that misses first payments beyond the horizon. Found by reading | The first date serves for every renewal, also in a batch record. `the_first_date_of_a_recorded_batch_renews_it_again` |
| `--previous-date` on a file with an `expires_at_ms` column, as `--dry-run` writes it | `expired` for ever | An expiry that follows from `OLD` is replaced; any other still stands. `previous_date_renews_the_output_of_a_dry_run` |
| Python on a network that 0.2.0 upgraded from version 1 to another window | The identical program computed a deadline 17.5 s or 63 h after the date, depending on the machine's stored configurations. The second payment would have needed 63 h, and was not waited for | Submitting such an expiry is refused. `test_an_expiry_from_before_an_upgrade_to_another_window_is_not_submitted` |

The search without a gap has two costs. A later payment with the same id and content is taken for the renewal, so its result names the time. And the lookups grow with the date's age.
These are seconds for `transfer status` of 1,000 unpaid rows: one run each of the development build, on a nearly empty history, at a load average of about 40.

| Age of the date | Three endpoints, by statuses | One endpoint, by certificates |
|---|---|---|
| `2w` | 0.08 | 0.11 |
| `120w`, a year by default | 0.16 | 0.78 |

## What held

- The identical command or program at `1.1w` and `5.2w`, with a new state directory each time: a dated id, a UUIDv7, a file, a batch, a renewal and Python bundles.
- A new date at seven ages from `0.05w` to `3.3w`. Two endpoints gave `paid_before_date`; one gave that or `indeterminate`.
- Four concurrent renewals of 1,500 rows with four different dates. A wrong `OLD` before the payment, once the search had no gap.
- An edited batch on another machine, with its date, with `--previous-date`, or with a new date and one unedited row.
- An id whose retention was extended for `4w` by duplicates, and looked up at `7w`.
- Two validators that in turn lost an index table, and then their disks, as the only endpoints, also while they restored.
- Payments and batch records of 0.2.0 after a rolling upgrade. The commands on a network with a changed window.
- The shell examples for banks and settlement, and the Python examples of this release and of 0.2.0, twice. Only the command without an id paid again, as documented.
- `configuration approve` with `echo n`, `yes`, no input, an empty or shortened hash, an edited expiry, and five negative answers on a terminal.
- A member's certificate got 403 for another member's lookup and statement, blocks, block summaries, metrics and the status page. Every hash of a statement's path changed in every slot.

## What remains

| Steps | Result | Why it stays |
|---|---|---|
| A new date beyond the horizon: without `--previous-date`, or with an `OLD` that is over three windows after the payment | Paid again, unless the id is a UUIDv7 that was paid at its own time, or a batch record knows it | It is a new payment by design. A search back to the genesis grows with the chain's age for every row |
| Another machine submits a batch with a new date and no `--previous-date`, and every paid row is edited or removed | The edited row is paid | Id, date and record are all new. Finding it means reading nine days of the member's statement for each batch |
| Another machine submits an edited batch while the original is pending. Not run | Both can be paid | Nothing proves a pending row. The docs ask for ids or a shared directory |
| A program changes a date and calls a plain submission of either client. Not run | Paid again after one window | Those run no search, for speed |
| A Rust program takes the parameters of a stale configuration on a network with a changed window. Not run | Two deadlines for one date | `compute_expiry_ms` takes the parameters from its caller. The docs name `fetch_configuration` |
| `verify --unpaid` with a later date, and a statement that starts after the payment | `not_paid`, exit status 0 | It is offline, and each row names the period of its proof |

## The earlier faults

"Repeated" means that the original steps were run again on processes, and the fault was gone. The tests of the other rows were only located.

| Fault | Tests | Repeated |
|---|---|---|
| An absence after an index repair | `repair_of_lost_tables_confirms_no_absence_of_an_applied_transfer`, `repaired_index_confirms_no_absence_of_an_applied_transfer` | Yes |
| A deadline from the clock | `signing_takes_no_deadline_from_the_clock_and_invalid_transfers_are_not_sent`, `test_a_chosen_id_needs_a_date` | Yes |
| A new date, a repeated batch, another machine | `one_paid_row_of_a_large_file_with_a_new_date_stops_it_at_any_age_within_the_horizon`, `an_edited_row_of_a_batch_is_refused_without_a_local_record`, `a_recorded_batch_with_a_new_date_is_refused_beyond_the_horizon` | Within the horizon |
| Exit status 1 in an outage | `a_row_without_a_proof_is_open` | Yes |
| A later date in `status` or `verify --unpaid` | `status_with_a_wrong_date_finds_the_payment_and_an_expired_row_names_its_period`, `an_unpaid_row_names_the_period_of_its_proof` | For `status`; see above |
| A replayed receipt; a slot presented as version 1 | `a_replayed_receipt_of_an_earlier_use_is_no_conflict`; `outcomes_of_a_slot_with_an_execution_are_not_confirmed` | The first |
| Overlapping time ranges | `adjacent_time_ranges_list_each_transfer_once_and_verify` | With one transfer |
| An upgrade to another window | `an_upgrade_to_another_window_is_not_admitted` | No |
| A halt after a dropped message | `stalled_slot_recovers_from_unreported_drops_only_by_its_requests`. No test replays the original seed | No |
| A block beyond the message limit | `every_sync_reply_for_a_block_of_extensions_fits`. No test builds that block on processes | No |
| A zero share | `a_zero_share_stops_neither_the_key_generation_nor_other_records` | No |
| The threshold of an ended set | `f_validators_of_a_grown_set_prove_nothing_with_the_threshold_of_the_old_one` | No |
| An approval without consent or expiry | `a_member_joins_with_a_quorum_of_valid_approvals`, `approvals_expire_at_their_signed_time`. No test answers on a terminal | Consent |
| A neighbour's transfers in a statement | `no_hash_confirms_the_guessed_fields_of_another_member`, `every_hash_of_a_path_changes_in_a_slot_without_transfers` | The timing |
| A revocation with another distribution point | `every_partition_revokes_whatever_its_distribution_point` | Yes |
| `unknown` after all validators restart | `no_validator_is_ready_below_a_slot_that_it_published` | Without slow disks |
| An old client, a truncated file, two dates | `a_request_for_the_results_of_release_0_2_0_is_refused_before_admission`, `a_row_count_and_a_control_sum_reveal_a_truncated_file`, `a_date_option_that_contradicts_a_date_column_is_an_error` | Yes, with the clients of 0.2.0 |
| Two authorities with one name; a list with a wrong signature | `a_key_rollover_under_one_name_locks_out_only_revoked_clients`; `a_list_with_a_wrong_signature_is_reported_and_affects_no_other_revocation` | The first |
| Expired and renewed certificates | `a_server_certificate_outside_its_validity_period_replaces_no_valid_one`, `an_authority_serves_nobody_outside_its_validity_period`, `a_statement_follower_reconnects_with_renewed_files_but_not_with_invalid_ones` | No |
| A rolling upgrade under load | `a_network_of_the_previous_release_is_upgraded_and_switched_under_load`, which needs the previous binary | Without load or switch |
