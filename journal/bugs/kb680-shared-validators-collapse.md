# KB680: after a halt, validators that many small banks share stop serving them

**Found** by a model tester on 100 machines: after a halt of 10 s, 1,800 small banks that list the same three validators were not served until the load ended.
On one machine it shows with four validators on one core each and 7,200 transfers a second.

**Cause.** The client answered a slow validator with more work: a new connection after each probe that took 2 s, all open transfers again after that, moves with further resends, and a request for each transfer of the halt.

**Fix.** [The client's side](../client-overload.md) has the rules and their measurements. The validator's side is in `docs/api.md`, under the isolation between clients.

**Tests.** `shared_validators.rs`, `connections_are_kept_while_all_validators_answer_slowly`, `a_large_bank_leaves_a_saturated_validator_during_the_backlog_of_a_halt` and `a_bank_returns_to_a_home_that_was_busy_only_after_a_backoff` in `crates/client/tests/failover`,
and `a_slow_validator_gets_no_new_connection_and_no_resend` over HTTP. Each fails without the fix.

**Cost.** A connection that a proxy acknowledges but no longer forwards is replaced after 8 to 14 s instead of 2, and after 26 to 50 s while another validator answers. A read takes about 6 to 12 s instead of 3.
A small bank's transfers of the last seconds of a halt are sent only after its first receipt, or up to 2 s after the previous request. A bank stays away from a home that was busy for 16 s or more.
