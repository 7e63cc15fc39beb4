# KB5: a paid id was paid again under a new date beyond the horizon

A model tester paid a file, and submitted it six windows later with a new date, and with a `--previous-date` that was too late. Each was paid again. **This is partly fixed.**

A proof of absence covers one window, so a search of all time costs 122 claims for each row and year. No bounded search exists without state.

`DateRecord` stores the deadline of each row before it is sent. A later run with that id, in any file, also probes those deadlines, at any age, and a use stops the file. The record only adds probes, so a failure to write it is a warning.
A first version stored one deadline under the digest of a file's sorted ids. It missed an id in another file, and the later rows of a file with several dates. Its entries are still read.

Tests: `a_file_that_this_machine_paid_is_refused_under_a_new_date_beyond_the_horizon`, `an_id_that_this_machine_paid_is_refused_in_another_file_beyond_the_horizon`. The tester's script passes.
Cost: 24 bytes for each sent row, in 256 files. A command reads, and a submission syncs, one of them for each row, at most all: 1.8 GB after a year of 200,000 rows a day (calculated). With a new record and a debug build on a busy machine, two runs each, 1,000 rows took 0.5 s instead of 0.25 s, and 100,000 rows 3.8 and 4.0 s instead of 3.2 and 4.4 s. A recurring id now needs `--reuse-ids` at any interval.

**Another machine** has no such record. Both clients therefore also search from the horizon back to genesis, for as many evenly spaced rows as 10,000 windows admit. One paid row stops its file, so this finds a single transfer or a whole file with a new date at any age, for a cost that does not grow.
Those windows need no answer, because one lost segment of old history would otherwise stop every payment for ever. A model tester then showed that one hung cold store delayed a file by 91 s, so this search now ends after 10 s, and takes the first row first. That case now takes 1.9 s. With all stores hung it takes 10.5 s, and 37 s in Python, which cancels no open request.
Tests: `an_id_that_another_machine_paid_is_refused_beyond_the_horizon`, `an_unanswered_search_beyond_the_horizon_does_not_prevent_a_payment`, and Python's `test_a_check_finds_a_use_beyond_the_horizon`. The tester's script passes with a new `state_directory` for each command, and a control that expects the status of KB118.
On an idle devnet of 41 windows, 1,000 new rows took 0.49 to 0.50 s with and without this search, in three runs each.

**What remains.** Beyond the horizon and without the record, an id is paid again if it is outside the sample of a file whose sampled rows are new, or if a library submits it without `check_transfers`. `a_paid_id_outside_the_sample_is_refused_beyond_the_horizon` is expected to fail.

**Why no client without state can fix that.** Suppose that a client sends a new id without an answer about some window. A chain that differs only by a use of the id in that window gives it answers with the same content, so it pays twice there.
A correct client thus needs an answer for every id and window, and each costs the validator a page of every history table of that window. A statement instead has every transfer that the debtor ever made.
Both grow without bound, while a row's validity is fixed. At the full load, three windows of 200,000 rows take 24 to 40 minutes from a cold store. The 122 windows of a year take 16 to 27 hours, so after three or four years the file expires during its search (calculated).
Only a permanent index avoids that. At the validators it takes at least 7.5 TB a year (calculated); protocol version 1 had one, and the window replaced it.

**Attempt that failed: a local index.** A prototype stored the debtor's sent transfers from its proved statement, and completed that copy before each submission. With it, the tests of KB5 and KB6 that are expected to fail found no second payment, and the other banking tests passed.
These are seconds for `transfer submit`, with a debug build, four validators with local history, and a load average of about 20:

| Chain | Rows | Runs | Without | First run | Stored index |
|---|---|---|---|---|---|
| 50,000 empty slots | 1 | 3 | 0.07-0.09 | 0.74-0.99 | |
| The same, and 1.2 million sent transfers (155 MB) | 1 | 3 | 0.06 | 2.0-2.4 | 0.32-0.43 |
| The same | 1,000 | 3 | 0.32-0.40 | 2.3 | 0.65-0.86 |
| The same, growing to 1.6 million | 200,000 | 1 | 6.8 | 11.9 | 7.9 |

A validator opens one file for every 64 slots, even for a member without transfers, and a year has 126 million slots. So for each year of the chain, a machine's first payment waits (calculated):

| History | Wait |
|---|---|
| Empty and local, from the first row above | 28 to 38 minutes |
| Local, for the smallest bank at 15,000 transfers a second (`docs/client-speed.md`) | 18 hours, and later 3 minutes for each day since the last command |
| In a cold store, at two reads of 20 ms for each file | 22 hours or more |

That machine is typically the replacement of a failed one, and after three years its file expires during the wait. One lost segment would stop it for ever, and a bank that sends 40 transfers a second would store 160 GB a year. The prototype was dropped.
A time limit would keep payments possible, but 10 s cover two days of an empty chain, or 80 minutes at that load. The sample reaches genesis in less, so the index cannot replace it.

## Protocol version 4

**Fixed.** The ledger never forgets a permanent id, and a dated one cannot outlive its entry (I1, I2). The search and the date record above are deleted, with their tests.
`a_paid_id_is_not_paid_again_under_a_new_date_at_any_age` replaces the expected failure, on the same chain of 5,100 windows with the paid row last.
