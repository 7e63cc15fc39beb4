# KB288: an unreadable evicted object counted as stored

- **Found by** a model tester, on real processes with an S3 mock.
- **Symptom.** The oldest object of three validators of four got 403 `InvalidObjectState`. Between scrub passes all four answered `200 ok` with a history margin of 1, so the runbook permitted replacing the disk with the last readable copy.
- **Cause.** Any successful request cleared the store's error, and the scrub skipped the segment without a record.
- **Fix.** A failed read of an evicted segment is recorded, and the store counts as failing while any record exists. Each scrub step repeats those reads until one fails.
  The saved position of the table pass is that segment, so the first step after a restart finds it again; no format changes. That step now runs at the start.
- **Rejected, by reasoning.** Making the segment a gap: its repair would replace an object because a read failed.
- **Tests.** `unreadable_evicted_object_is_a_failure_of_the_store_until_it_is_readable` and `failed_read_is_a_failure_of_the_store_until_its_object_is_moved_away` fail without the fix.
- **Cost.** One failing read in each scrub step while an object is unreadable.
- **Limit.** An object counts as stored until a read or the scrub meets it, and after a start until the first step's request returns.

## A stale cold store

The tester's lead reproduced: on a copy of its store that lacked the newest objects, a validator answered `200 ok` with no missing slot for 0.5 s. The table pass continues at its saved position, so on a long chain it would reach those objects only in its next pass.
The first step after a start now reads the newest tables, down to the first object that is present. In the same run all 2,048 missing slots were then counted before `/readyz` turned 200.
`first_scrub_step_finds_every_segment_that_a_stale_store_lacks` fails without that check. Readiness does not wait for it, since an outage of the store must not fail readiness.

## After release 0.5.0

Two parts of the limit are closed, for local segments ([KB330](kb330-unreadable-local-segment.md)) too:

- After a start, a validator reports the whole chain only once the scrub has read tables in each tier.
- Each step also reads the table of the oldest segment. Both testers' cases were that one: a rule that archives or expires files by age takes it first, and a pass reaches it last. It now stops counting within one step.

| Rejected | Why |
|---|---|
| Counting a copy only after a whole pass since the start | The table pass takes 6 minutes for each day of the chain, so every restart of a year-old validator would warn for 36 hours, and delay retirements. A copy is no likelier to fail at a restart |
| Counting it only for a limited time after its read | Any such time is a pass, which is what the scrub gives already |

No rule closes the rest: a copy can become unreadable just after any read. A disk's replacement is no command that could wait for a read, so the runbook now has operators run `delmora verify` on another validator first.

- **Tests.** `no_tier_counts_as_stored_after_a_start_until_its_scrub_has_read_from_it` and `the_oldest_object_stops_counting_in_the_step_after_it_becomes_unreadable`. `any_object_stops_counting_in_the_step_after_it_becomes_unreadable` is expected to fail.
- **Cost.** One more table read a second in each tier, and a restarted validator counts in the history margin about a second later.

### Why the rest stays

Let a step read `k` of `N` objects. Any other object can become unreadable just before it, and the step's inputs are then those of a healthy store. So the expected failure needs `k = N`: 1,350 requests a second for each day of the chain.
A listing of the bucket, 1,000 objects a request, was considered and not built. It shows a lost or archived object, but no denied permission, lost encryption key or bad sector, and both testers' cases of age rules are already found in one step.
