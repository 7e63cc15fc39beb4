# KB39: a new set takes over below its signing floors

Found by a model tester, on release 0.3.1.

**Symptom.** One of four validators lost its disk, and another was removed within 16 s. The set of three started below the first one's floor, which only new blocks can pass, so the chain halted for good.
Adding two removed keys again had the same effect without any fault, because peers returned the watermarks of their old indexes.

**Cause.** A review in the key generation asserts that its author is ready for the new set. A validator sent it once it had caught up, also while it could not sign.

**Fix.** It deals and reviews only while `Context::can_sign` holds, which is the definition that statuses and rejoin answers use. A leaving validator likewise counts only successors that can sign.

**Test.** `shrink_the_set_after_a_lost_disk`, which violates liveness under the mutation `deal-below-floor`.

The tester's two scripts pass for a wrong reason: they end before the new set takes over, at slots 174 and 235. Stricter copies keep their triggers, and also require that the new set is in force, that all its validators are ready and that it finalizes further slots.

| Script | Signing floors | First slot of the new set | Result |
|---|---|---|---|
| A removal after a lost disk, with the removed validator then stopped | 142 | 208 | Passes |
| Two removed keys added again | 216 and 217 | 283 | Passes |

**Cost.** Such a change waits for up to two windows, 32 s by default.
