# KB297: Python stays with an isolated validator after a halt (open)

- **Found by** a model tester. After a halt of 15 s, one validator stayed cut off for 20 s. Python's requests stayed with it for those 20 s, and Rust's did not. Nothing was lost.
- **Cause.** `Submission.select_endpoint` waits for `_backlog_until`, even if other validators resolve later requests.
- **Not fixed.** Ending that wait on such a result was not tried. It must not resubmit a whole backlog that is still clearing.
- **Test.** `test_a_request_leaves_an_isolated_validator_once_later_ones_resolve_after_a_halt` is expected to fail.
