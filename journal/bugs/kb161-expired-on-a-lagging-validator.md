# KB161: a renewed row was `expired` on a lagging validator

**Found** by a model tester, in the fixes of KB47 and KB118. Another machine had paid a row's renewal, and the only listed validator followed the chain 6 s late.

**Cause.** The wait for eight blocks counted any eight, also those that were final before the command began.

**Fix.** In both clients the eight blocks follow one that is stamped after the wait began. Without such a block within the call's timeout, or at least 5 s, the row stays open.

**Tests.** `an_expired_row_is_open_while_the_listed_validators_produce_only_old_blocks`, and Python's `test_the_wait_for_a_renewal_starts_at_a_current_slot`.

**Cost.** One more slot, and the validators' lag. A client whose clock is ahead by more than its timeout gets no `expired` from a search.
