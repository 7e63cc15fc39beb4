# KB810: a start without `[cold_store]` counted the evicted slots as stored

- **Found by** two model testers.
- **Symptom.** `delmora_archive_missing_slots` was 0 to 3 while about 1,800 slots were absent, once with `/readyz` `ok`. The runbook then permits replacing the next disk.
- **Cause.** Without a store every slot counted as local, and the scrub and the restoration found the missing ones almost one at a time.
- **Fix.** Such a start makes a gap of every evicted segment that has no local file. With the table back, the store's objects close it.
- **Test.** `a_start_without_the_cold_store_counts_every_evicted_slot_as_missing`.
- **Cost.** One listing of the archive at such a start.
