# KB45: a reused id with other content did not stop its file

A model tester submitted a file whose ids restart each day. The reused id was a `conflict`, the other rows were paid, and the file with corrected ids paid them again.

The content was compared before the date, and a conflict stops no file. `decide_status` (KB40) compares the deadline first: other content under another deadline is `id_in_use`, and blocks the file.

Two related mistakes went with it. A row that a validator still holds is now `pending` in a blocked file, not `not_sent`. And any reused id used to give every `not_sent` row exit status 1; since KB118 that is always 3.

Test: `a_file_that_was_paid_after_the_next_date_does_not_confirm_the_next_file`. The tester's script passes. Cost: none.

## The regression in 0.5.0

Release 0.5.0 withdrew the rule with its searches of history, and a model tester paid a file's other rows twice again.

**Fix.** `submit` looks up every row before it sends any. If one is a `conflict`, the unused rows are `not_sent`, with exit status 3 as in 0.4.0. `paid_before_date` stops nothing, since its content is equal.
The client's lookup before a submission could not serve: it asks one validator, samples one key in 250 of a large file, and takes 100,000 rows at a time. A `--batch-id` file has its marker instead.

**Open.** Two files that race under one id both pass the lookup, and so does a file whose conflict only slow validators know, as a second model tester showed with one false `unknown`. The other rows are then paid, and reported as `finalized`.
Refusing the file without `f + 1` current validators would let one listed validator that is down stop every file, and no lookup closes the race. `a_false_unknown_beside_slow_validators_does_not_let_a_file_with_a_conflict_pay` is expected to fail.
A cheaper check, by one validator or by a sample, would widen this.

Test: `a_reused_id_with_other_content_stops_its_file`, and the model in `chain_model.rs`. The tester's script passes.
Cost: each new row is looked up at `f + 1` validators, or at all that are listed. [Later measurements](../bulk-lookup-round-trips.md) found the cost in round trips, and cut them. For 200,000 new rows, `status`, which is that lookup with the parsing and the results, took 2.2, 2.4 and 3.0 s, and the whole `submit` 5.7, 6.2 and 5.6 s (development build, four shared cores, load average 79). A hung validator among at most `f + 1` listed ones delays a file by one lookup timeout, up to 12 s.

**Why the rest cannot be fixed.** To the command, one false `unknown` beside three slow validators equals one true `unknown` beside three that it cannot reach. The failover promise requires it to pay in the second case, which `a_file_is_paid_while_only_one_listed_validator_answers` now pins. So any rule that passes the expected failure breaks that promise.
In a race, both files are looked up before either is sent, and the ledger decides each id alone. Only a marker that both files derive would order them, and files with ids have no name. Each row's status is true in both cases.
