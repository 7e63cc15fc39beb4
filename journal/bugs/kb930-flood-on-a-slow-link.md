# KB930: invented entries that fill a slow link delay a statement (mostly fixed)

- **Found by** a model, while fixing [KB715](kb715-paced-stream.md). It is shown in a model of the link, and not on processes.
- **Symptom.** A faulty validator takes over a third of the reader's link with invented entries. If the true part needs over 500 ms too, the reader stays until 32 MiB fail their confirmation: 27 to 81 s at 10 Mbit/s (calculated). The answer is right.
- **Cause.** Until a proof arrives, that stream looks like an honest one with a large part, and the race between two equal streams ends after 500 ms.
- **Rejected.** Running each race to its end doubles every honest download on a slow link (KB615); the model showed 1.6 times for races of only 2 s. Confirming the entries at the same validator repeats a whole slot each time, and the faulty one can then invent that slot.
- **Fix.** From 256 KiB without a proof on, a race asks the other validator for the head after the last received entries, which is the start frame of a statement of the next slot. If the heads differ, or it lacks that slot, one of the two is faulty, and only that race runs to a proof. A frame now has at most 4 MiB, or the size of a block with its results, so one endless frame cannot hide the entries.
  A first version ended such a race after 16 s, and parts of over 8 s still waited for the 32 MiB.
- **Tests.** `a_validator_that_floods_a_slow_link_is_left_before_its_limit`, which was the expected failure, `a_flood_adds_at_most_three_seconds_to_twice_the_time_of_a_read` (200 seeds) and `a_witness_disputes_only_entries_that_are_false_or_beyond_its_chain`.
- **Remains.** The time until the first such race: 19 of the 200 seeds exceed twice the healthy time, by up to 3 s. `a_flood_at_most_doubles_a_read` is expected to fail.
- **Cost.** Two small requests for such a race, and the entries of up to one slot that the validator sends before the request is cancelled. That was not measured on a slow link.
