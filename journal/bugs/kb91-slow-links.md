# KB91: on a slow or distant link, the clients never finished

**Found** by two model testers, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| At a round trip of 1.2 s with TLS, `transfer submit` sent nothing | The fixed timeout of 2 s covered the handshakes, and cancelled them | Connecting runs in a task that outlasts the request. Timeouts of reads grow between rounds, and later reads start with them. Those of submissions grow once an overdue probe is answered |
| A host name's second address was never tried if the first dropped packets | The timeout cancelled the loop over the addresses | The next address starts after 250 ms (`connection/dialer.rs`) |
| 16,000 transfers at 2 Mbit/s ended in a retry storm, in both clients | Probes and results queued behind the bank's own requests, and each failover sent those again | Rust: after a late probe and two routes that end with over 512 KiB open and less than that resolved, it cancels the old requests and restarts with a window of 64 KiB (`failover/uplink.rs`). Python: after two timeouts of a submission, it sends one large request at a time (`uplink.py`). Both grow again while the latency does not |

**Rejected.** A small first window: it slows every large batch on a fast link. Doubling a probe's timeout after each expiry: an outage would then delay the recovery from it.

**Tests.** `slow_links.rs` in `crates/client/tests/failover`, `an_address_that_drops_packets_does_not_hide_the_next`, and Python's `test_timeout_grows_for_a_distant_validator` and `test_congestion_admits_one_large_request_at_a_time`.

**A slow validator beside a lagging one.** Timeouts grow only if no validator answers in time, so a lookup missed a validator that needs over 2 s while another answered. With a lagging one, an expired row and the search for earlier uses then never got their proofs.
A current validator always has an answer for a deadline that has passed. If none of those that answered has one, both clients now ask the others again with the call's whole timeout: `a_lookup_of_a_past_deadline_waits_for_the_only_current_validator`, in both languages.

**The search for a current slot** had the same fault, which a model tester found: with a lagging validator and a current one at a round trip of 2.6 s, `verify --unpaid` gave only `not_paid_in_period`, `reconcile --compare` failed, and Python's `check_transfers` gave `PENDING`. `find_tip` returned the stale tip, and each repeat started with the first timeout.
In a wait for a current slot or for a renewal's slots, it now asks a validator that timed out again with four times the timeout, until the call's timeout has passed without progress. Any current tip still ends it at once.
That change alone gave a false `EXPIRED`: the slow validator ended the wait, and only the lagging one answered the lookup of renewals. And `get_finalized_slot` then fell back to the stale tip, so a range to the current slot was refused. A first version kept a list of slow validators and gave them the call's whole timeout. It was deleted: the lookup of renewals now needs a proof (KB166), for which the rule above waits, and a client remembers its highest tip.
Tests: `the_wait_for_a_current_slot_includes_a_slow_validator`, and in both languages `a_check_finds_the_expiry_and_the_renewal_at_a_slow_validator` and `*_ends_in_a_halt_with_a_hung_validator`.

**Before its deadline,** `unknown` is the true answer for every new transfer, so an unconditional wait would let one hung validator delay every payment.
If at most `f` validators have answered, both clients now wait for the others until one of the former proves a current slot and answers again.
Tests, in both languages: `a_lookup_before_the_deadline_waits_for_the_only_current_validator` and `a_current_validator_ends_the_wait_for_a_hung_one`.

**A limit, [removed since](kb299-waits-for-a-current-slot.md#the-fix-of-that-wait-and-of-kb91s-limit).** After `f + 1` lagging answers the lookup is still `unknown`. Until the slow validator answers, that case equals a halt with a hung validator, which is the usual halt. Waiting there would delay each status and each submission of every bank by its whole timeout.
Such a lookup claims no proof, and a repeated submission finds the receipt. `a_lookup_waits_for_a_slow_validator_after_f_plus_one_lagging_answers` was expected to fail.

**Cost.** After an outage in which every validator timed out, one read can wait a third of its timeout for a hung validator. In a halt with a hung listed validator, each lookup of a deadline that has passed since the halt began waits for its whole timeout, and so does that of any unknown transfer if at most `f` validators answer. There, a check of an expired payment also answers `pending` after that timeout instead of about 5 s, or after two if the halt begins during the check.
