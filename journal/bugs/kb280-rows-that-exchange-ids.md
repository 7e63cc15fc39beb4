# KB280: rows without ids exchanged their ids

**Found by** a model tester. A batch paid account `0012345`. An otherwise equal row for `12345` was inserted above it. The repeat paid `0012345` again, and reported the new row as `conflict`.

**Cause.** The content hash ignores leading zeros, spacing and Unicode composition, and rows with one hash are numbered by position.

**Fix.** Rows with one hash and different text are refused, like those with different dates. Lookups skip the rule, so `transfer status --output` lists the ids of a paid file. Hashing the exact text was rejected: it changes the ids of paid rows.

**Test.** `rows_without_ids_that_differ_only_before_normalization_are_refused`.

**Cost.** Such a file needs an id column.
