# KB682: an overload by large banks delays small banks on shared validators by over 30 s

**Found** by a model tester on 100 machines.

**Cause and fix.** The loop of [KB680](kb680-shared-validators-collapse.md), started by a lack of processor time instead of a halt.
In the client's model, 10 s with a quarter of that time left transfers late for 23 s more, and with the fix for under 3 s.

**Test.** `shared_validators_recover_from_an_overload_under_load`, which fails without the fix.

**What remains** for a large bank ([KB413](kb413-collapse-beyond-the-ceiling.md)). In that model, one that needs 58% of a validator keeps up. With 72, 86 and 101%, its oldest transfer is 3.7, 6.8 and 10.7 s old after 30 s (one seed each). It submits to one validator at a time.
`a_large_bank_keeps_up_on_validators_that_small_banks_share` is expected to fail. No remedy was built.
