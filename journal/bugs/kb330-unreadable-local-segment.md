# KB330: an unreadable local segment counted as stored

- **Found** as a model's lead, and reproduced on real processes.
- **Symptom.** Opening the oldest segment of one of four validators failed with `EACCES`. The scrub logged it and skipped it after 90 s. Requests for its blocks got 503, but for all 200 s `/readyz` had no warning, and the history margin was then still 1.
- **Cause.** [KB288](kb288-unreadable-object-counts-as-stored.md) recorded only errors of the cold store.
- **Fix.** The same record now exists for each tier. A local one is a warning, a metric and an alert, and the validator no longer reports the whole chain to its peers.
  In the same script the warning came after about 35 s and the margin fell to 0, also at a peer. Both ended once the file was readable, or moved away and restored.
- **Rejected, by reasoning.** Making the segment a gap: its repair would replace a file because a read failed.
- **Test.** `segment_with_a_persistent_error_is_reported_until_it_is_readable_or_moved_away` fails without the fix.
- **Cost.** One failing read in each scrub step while a segment is unreadable.
- **Limit.** A segment counts as stored until a read or the scrub meets it. [KB288](kb288-unreadable-object-counts-as-stored.md#after-release-050) has the later changes.

## A related lead: `EIO` of the catalog at a start

It is no bug. With both files failing for 3 s, the start waited for reads, and continued after failed writes. A failed `open` or fsync ended it with status 1 and an error with the path and the cause.
The next start was ready, with no missing slot, no signing floor and no replaced file.
