# KB297: Python stayed with an isolated validator after a halt

- **Found by** a model tester. After a halt of 15 s, one validator stayed cut off for 20 s. Python's requests stayed with it for those 20 s, and Rust's did not. Nothing was lost.
- **Cause.** `Submission.select_endpoint` waited for the halt's backlog, twice the halt's length, even at a validator that resolved nothing.
- **Fix.** As in Rust, that wait ends once the chain has advanced for 6 s without a result from the validator. One that clears its backlog keeps its requests, and the retry budget still applies.
- **Rejected.** Ending the wait when another validator resolves a later request: a bank with one request has no such result.
- **Test.** `test_a_request_waits_for_the_backlog_of_a_halt_only_at_a_validator_with_results`. On its simulated clock the request leaves 7 s after the halt, and without the fix after 30 s. It replaces the expected failure, which polled only twice.
- **Cost.** A request that is over 6 s deep in a backlog is sent to a second validator, unless the first resolves another of that client's.

**Superseded.** The Python client is now a [binding of the Rust client](../python-binding.md), and the code of this fix is gone.
