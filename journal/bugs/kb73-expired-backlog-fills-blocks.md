# KB73: after a halt, blocks carried only transfers whose implied deadlines had passed

A model tester halted a chain for longer than the deadlines that its transfers' UUIDv7 ids implied. In the 40 s from 10 s after the halt, 3 of 4,800 new transfers were applied.

The origin and the pool read only `expires_at_ms`, so the origin sealed its whole expired backlog. The pool judged waste by the real deadline, and penalized the origin.
One function now gives the range of valid timestamps, for the backlog, for recovery and for superseding batches. It is computed again when the configuration changes, since protocol version 2 changes the rule.

Test: `blocks_carry_no_backlog_whose_implied_deadlines_passed_in_a_halt`. The tester's script passes: from 10 s after the halt every included transfer is applied. No cost was seen.
