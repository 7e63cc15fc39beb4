# KB116: the index adopted the history of an abandoned chain

- **Found by** a model tester: after all validators resumed from backups by override, an empty disk logged the adoption of the abandoned chain's summary.
- **Cause:** the summary identified no chain. The discarding of an index of another chain also kept its history.
- **Fix:** version 5 appends the writer's link to the summary. An adoption requires that block in the archive; otherwise the gaps are filled from blocks. A rewind to slot 0 clears the history.
- **Rejected:** trusting a summary without a link, which keeps the bug for existing cold stores; a new object name, which a rollback would not read.
- **Tests:** `empty_disk_does_not_adopt_the_history_of_a_fork`, `index_of_a_fork_is_discarded_with_its_history`.
- **Cost:** an adoption waits for one block. A disk that is lost before the first start of this release rebuilds all history from blocks. A summary of another chain costs one block read in each history step during the rebuild.
- **Limit:** history that an earlier release has adopted is not detected.
- **Also:** statement files and segments had the same defect ([KB140](kb140-objects-of-a-fork.md)).

## The limit stays

History that a release before 0.4.0 adopted has the same bytes in the manifest as history that 0.4.0 adopted after its check: an item with another hash key. Its entries name slots but no chain hash, so only all blocks of its time can tell.
Rebuilding every adopted history would make each validator that ever replaced a disk read its whole chain, and answer `indeterminate` meanwhile, for a fault that needs an override, then a state sync, both under an old release.
The operator knows whether that happened, and then deletes `index/` and the summary. Execution never reads history, so no outcome depends on it, and an absence needs a quorum.

## After release 0.5.0

The argument above overlooked that one wrong entry proves the whole history foreign. Every 10 s the index now selects a random page of its history. If that is adopted, it compares the page's newest entry with the block of its slot.
A mismatch discards all history, which is then restored from the blocks. So the fork's history is served until a sample meets it, and no longer for ever.

Answering `indeterminate` until every adopted entry is compared was rejected: each validator that ever replaced a disk would read its whole chain first, 1.5 hours for each day at 100 MB/s.

- **Tests.** `the_scrub_replaces_adopted_history_of_a_fork`, and `the_scrub_keeps_adopted_history_of_its_own_chain` with 2,000 samples. `adopted_history_of_a_fork_gives_no_wrong_answer_before_the_scrub` is expected to fail.
- **Cost.** Up to one block read every 10 s on a validator with adopted history.
- **What remains.** The expected time to the discovery is 10 s divided by the fork's share of the history's pages. A fork without transfers of its own has no entry to find.

### The newest table first

A random page finds a fork of an hour in a year of history after about a day. But a fork differs in its last slots, so after a start or an adoption the first step also checks a page of each earlier index's newest table.
`the_first_check_finds_a_fork_in_the_last_slots_of_adopted_history` fails without that. The cost is one read of every catalog after a start.

Lookups in the 10 s before that step can still be wrong, and so can absences after a fork without transfers. Refusing lookups until the step would make every validator with history answer `indeterminate` after each start, and for as long as its cold store or that block is unavailable.
