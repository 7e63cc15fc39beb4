# KB5: a paid id was paid again under a new date beyond the horizon

A model tester paid a file, and submitted it six windows later with a new date, and with a `--previous-date` that was too late. Each was paid again. **This is partly fixed.**

A proof of absence covers one window, so a search of all time costs 122 claims for each row and year. No bounded search exists without state.

`DateRecord` stores the deadline of each row before it is sent. A later run with that id, in any file, also probes those deadlines, at any age, and a use stops the file. The record only adds probes, so a failure to write it is a warning.
A first version stored one deadline under the digest of a file's sorted ids. It missed an id in another file, and the later rows of a file with several dates. Its entries are still read.

**What remains.** Beyond the horizon, an id is still paid again from another `state_directory`.

Tests: `a_file_that_this_machine_paid_is_refused_under_a_new_date_beyond_the_horizon`, `an_id_that_this_machine_paid_is_refused_in_another_file_beyond_the_horizon`; `an_id_that_another_machine_paid_is_refused_beyond_the_horizon` is expected to fail. The tester's script passes.
Cost: 24 bytes for each sent row, in 256 files. A command reads, and a submission syncs, one of them for each row, at most all: 1.8 GB after a year of 200,000 rows a day (calculated). With a new record and a debug build on a busy machine, two runs each, 1,000 rows took 0.5 s instead of 0.25 s, and 100,000 rows 3.8 and 4.0 s instead of 3.2 and 4.4 s. A recurring id now needs `--reuse-ids` at any interval.

**Why the rest stays open.** Another machine's payment is recorded only in the chain, and a validator's history is searched by window. A client that skips one window misses a payment in it, so a complete search grows with the chain's age.
After one year that is 61 statuses from each of `f + 1` validators, or 122 certified claims, for every new row: at 15,000 rows a second and 100 validators, 31 million queries a second (calculated). Every payment would also stop while any cold store segment is unavailable.
So no client can fix it at the required load. A validator could, with one permanent index of all ids, of at least 7.5 TB a year for the ids alone (calculated). Protocol version 1 remembered every id, and the window replaced that.
