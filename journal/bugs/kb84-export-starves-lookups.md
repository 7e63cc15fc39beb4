# KB84: an auditor's export made a member's lookups fail

- **Found by** a model tester.
- **Symptom.** While an auditor read old blocks as JSON on two connections, a lookup of 360 transfers in 360 slots got 503 after 10 s at every attempt.
- **Cause.** Receipts and block encodings shared one thread by job count, so each short job of the lookup waited for two long ones, and the whole lookup had 10 s.
- **Fix.** The receipts of lookups have a thread of their own, and the 10 s apply to each block ([KB14](kb14-lookup-of-old-receipts.md)).
- **Limit.** Several exporting clients can hold all four permits for old blocks in memory. A lookup then takes turns with them: it is slower, and does not fail.
- **Test.** `slow_lookups::a_lookup_that_reads_blocks_does_not_time_out` in `delmora-api` covers the failure. No test covers the separate thread, which affects only the duration.
- **Cost.** One more blocking thread.
- **Result.** The tester's case passes: 1.1 to 1.4 s during the export.
