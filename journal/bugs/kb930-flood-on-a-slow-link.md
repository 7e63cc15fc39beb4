# KB930: invented entries that fill a slow link delay a statement (open)

- **Found by** a model, while fixing [KB715](kb715-paced-stream.md). It is shown in a model of the link, and not on processes.
- **Symptom.** A faulty validator takes over a third of the reader's link with invented entries. If the true part needs over 500 ms too, the reader stays until 32 MiB fail their confirmation: 27 to 81 s at 10 Mbit/s (calculated). The answer is right.
- **Cause.** Until a proof arrives, that stream looks like an honest one with a large part, and the race between two equal streams ends after 500 ms.
- **Rejected.** Running each race to its end doubles every honest download on a slow link (KB615); the model showed 1.6 times for races of only 2 s. Confirming the entries whenever a race is lost repeats a whole slot each time, and the faulty validator can then invent that slot.
- **A possible fix.** A request for only the hashes of a range, which the API lacks.
- **Test.** `a_validator_that_floods_a_slow_link_is_left_before_its_limit` is expected to fail.
