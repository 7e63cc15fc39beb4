# KB656: reports dropped the structured reference, and the feed merged lines

Found by a model tester. Only `Ustrd` was copied, and lines were concatenated.

**Fix.** A report has all of `RmtInf` that is valid under its schema. The few elements that later versions of pacs.008 have changed are omitted. In the feed, a line of under 140 characters is followed by a line feed, so a JSON payment's text is unchanged.

**Test.** `tests/gateway/test_feed.py`, `test_reports_have_the_members_agents_and_the_remittance`.

**Cost.** Reports are larger.
