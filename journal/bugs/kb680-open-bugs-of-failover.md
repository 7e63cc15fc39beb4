# KB680 to KB683, KB711, KB715, KB615 and KB697: open bugs of failover and overload

Model testers of 0.5.0 found them. No fix was tried yet. All but KB697 need one rule, by which a client judges an endpoint by proved progress against the others, and never answers slowness with more work.

| Id | Cause | Expected failure |
|---|---|---|
| KB680, KB682 | A probe that takes over 2 s replaces a working connection, reconnections have no jitter, and each move resends. Inferred from metrics on 100 machines | `connections_are_kept_while_all_validators_answer_slowly`, which shows only the first part |
| KB681 | One stream uses one connection, whose send buffer bounds it across regions | None: it needs a link with delay |
| KB683 | A lookup asks one validator until its timeout | `a_lookup_asks_a_second_validator_if_the_first_is_slow` |
| KB711 | Any receipt restarts the stall timeout, and the other checks need newer transfers | `a_validator_that_finalizes_one_transfer_of_each_request_is_left` |
| KB715 | A stream counts as fast at twice the chain's speed, however few bytes that is | `a_stream_of_history_that_is_paced_is_left` |
| KB615 | Bytes earn time only at 10 MB/s, and each attempt discards its part | `a_large_statement_part_is_read_over_a_slow_link` |
| KB697 | A chunk of 128 with both keys fails two batch checks, and is verified one by one | None: only a timed test would show it |
