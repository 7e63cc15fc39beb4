# KB6: an edited batch without ids was paid again from another machine

A model tester corrected a paid row of a file without ids, and submitted it with a later date from a machine without the batch's record. The row was paid again. **This is partly fixed.**

The search of the debtor's statement began at the file's date. It now begins at the horizon, like the search for ids, unless `--reuse-ids` is given.

It ends eight slots after a current block. Before, an edited file that waited through a halt was sent after the first block, although the original was decided a few blocks later.
Beyond the horizon, the ids of the unedited rows reveal the batch (KB5).

Tests: `an_edited_batch_with_a_new_date_is_refused_without_a_local_record`, `an_edited_batch_is_refused_if_its_original_is_decided_a_few_blocks_after_a_halt`, `an_unedited_row_reveals_an_edited_batch_beyond_the_horizon`. The tester's script passes.

**Cost.** Each new batch waits for those slots, 2 s by default, which the table excludes. It reads at least three windows of its debtor's statement, nine days by default. With 603,000 transfers in it, in the set-up of KB3:

| Client | 1 row | 1,000 rows | 200,000 rows |
|---|---|---|---|
| 0.3.1 | 0.27 s | 0.50 s | 15.7 s |
| New | 2.3 s | 2.5 s | 22.7 s |

That is about 300,000 transfers of the statement a second. A statement of days, or from a cold store, was not measured.

**What remains,** without a shared `state_directory`:

- *The original is still undecided after those blocks.* No block has it, and its edited row's id derives from content that this machine lacks. So every proved answer equals that of a run without an original, in which the file must be sent. The ledger cannot refuse it, since a body does not name its batch.
- *The file has a new date beyond the horizon, and every sampled row is edited.* The original shows only by hashing each transfer of the debtor's statement, and an unread slot may hold it. From the first slot that takes 4.4 hours for each new batch and year at 150 transfers a second (calculated from the rate above), without bound. A local index of the statement refused such a file, but its first run is as slow: [KB5](kb5-new-date-beyond-the-horizon.md) has the measurements. `an_edited_batch_that_another_machine_paid_is_refused_beyond_the_horizon` is expected to fail.
- *Protocol version 1 paid the original, and every row is edited.* Those slots have no statement ([KB229](kb229-edited-batch-of-version-1.md)).

Both arguments assume that a command sends only its file's rows, under their present ids. The two designs that drop this were rejected:

| Design | Why not |
|---|---|
| Ids from the batch and the line number | It changes the ids of paid rows, and a reordered file becomes a conflict or pays twice |
| A transfer of zero as a lock, whose id derives from the batch | Statements and reconciliations get a transfer that no file has. Its 4 kB cannot list the rows, which distinguishing an edit from an extension needs, and earlier releases take no lock |

## Protocol version 4

**Fixed** by the marker of [the name](../batch-markers.md), which also states what remains for names from before the switch. The record and its tests are deleted.
Tests: `an_unpaid_batch_refuses_its_edit_at_any_age_and_can_be_renewed_and_extended`, `only_one_of_the_files_that_race_under_a_name_is_paid`, `a_batch_can_be_repeated_reordered_and_extended_but_not_edited`.

## Rows that were paid without a marker

A file whose paid rows were all edited, or whose extension was, is recognized only within three windows of the switch. This stays open: the name enters an id only through a hash with the row's content, so nothing short of every debit shows it.

| Option | Result |
|---|---|
| Read the whole statement before each new marker, if it has at most 20,000 transfers | Built, and undone. A model tester showed that the cost is in slots: 1.2 s at slot 1,500 and 6.0 s at slot 6,000 with a cold store of 20 ms, against 0.3 s. An outage of that store also stopped every new name |
| Read only recent slots | Not built: minutes of history would not reveal yesterday's file |
| Refuse each new name until the bank states that it is new | Every job would pass that option always, also for the edited file |

The check near the switch now also recognizes a row that its retry paid: `a_row_that_its_retry_paid_without_a_marker_refuses_its_edit_after_the_switch`.
`a_name_that_was_paid_without_a_marker_refuses_a_file_whose_rows_are_all_edited` is expected to fail.

**Why no cheaper check exists.** A payment without a marker leaves only its id, a hash of the name with the row's content. Neither a validator nor the migration can recover the name, so no index by name can be built. To test a name, the command must hash each such debit with it, and an adversary's edit can hide in the one that it skips.
So the choice is the first option above, which was built and stopped every new name in an outage of the cold stores, or a bounded read, which is the present one. [KB1061](kb1061-new-name-needs-old-history.md) shows what even one read of old history costs. Ids from the line number would avoid this, but change the ids of paid rows.
