# KB682: an overload by large banks delays small banks on shared validators by over 30 s

**Found** by a model tester on 100 machines.

**Cause and fix.** The loop of [KB680](kb680-shared-validators-collapse.md), started by a lack of processor time instead of a halt.
In the client's model, 10 s with a quarter of that time left transfers late for 23 s more, and with the fix for under 3 s.

**Test.** `shared_validators_recover_from_an_overload_under_load`, which fails without the fix.
