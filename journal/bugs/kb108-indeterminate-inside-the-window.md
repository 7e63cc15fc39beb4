# KB108: a transfer paid seconds ago was `indeterminate`

A model tester paid a transfer whose UUIDv7 time followed its expiry, and looked it up at a validator that was restoring its history. No release has this bug in lookups.

Such an entry, like one that a skipped renewal has extended, is retained so long that it could be a second use of the id, so the history is asked. Since the fix of KB55, a failed query always gave `indeterminate`.
Now the live entry is the answer if it lasts until the deadline and its block is stamped at or before the deadline. An earlier entry that reached the deadline would have made that block skip the id, so the history could name no other use. Submissions share the rule. The cases of KB55 fail one of the two conditions and stay `indeterminate`.

Test: `a_live_entry_from_before_the_deadline_needs_no_history`, which fails without the fix. The tester's script passes.
Cost: one header read for each such slot, only after a failed history query. If that block is unreadable too, the answer stays `indeterminate`.
