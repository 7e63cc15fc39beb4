# KB160: the reason named only an id's earliest use, and its advice paid twice

**Found** by a model tester. An id paid EUR 100, and later EUR 950 with `--reuse-ids`. The second file under a new date was told only of the first payment, from which it is separate, and the advised `--reuse-ids` paid it again.

**Cause.** The verdict selected the earliest use, and the search ended at the first use that a lookup returned.

**Fix.** Both clients finish the search, and select the latest use with equal content, or else the latest. The commands' reason also names every other use that was found, and says so if a window had no answer. Python's names their slots.

**Tests.** `the_reason_names_every_use_and_first_one_with_equal_content`, a case of `verdict_cases.json`, and Python's `test_a_use_with_other_content_does_not_end_the_search`.

**Cost.** A row with a use under another date now makes all probes, and after its deadline the wait of KB47.
