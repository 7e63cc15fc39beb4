# KB634: another member's details aborted the creditor's gateway

Found by a model tester. 400 transfers of 4 kB became documents of 7 MB each.

**Cause.** A prefix in `SplmtryData` stood for a long namespace, which the reader copied into each element after the size was checked. A page was limited only by its count, and all its messages were decoded at once.

**Fix.** Supplementary data may have 32,768 bytes as it is written again. No gateway's encoder exceeds that, so no honest details are lost. A page ends at 1 MB of transfers or 2 MB of output. Entries are decoded, written and dropped one by one, by two requests at a time.

**Tests.** `a_prefix_cannot_multiply_the_size_of_details`; `tests/gateway/test_feed.py`, `test_large_documents_come_in_small_pages`.

**Cost.** A page has about 1,000 ordinary payments, whatever `limit` is.
