# KB703: a replayed record got its honest origin penalized

**Found by** a model tester, in the code.

**Cause.** A finalized batch without a decisive outcome, such as any record, was forgotten at once, because its origin may seal the same bytes again. So anyone could send the origin's old offer again, and each further inclusion counted as that origin's wasted bytes.

**Fix.** The pool remembers the slot that held such a batch for as long as offers through that slot are timely, and accepts only an offer for a later target. An origin that seals the batch again has delivered that slot, so its target is later.

**What remains.** A faulty proposer can include a batch before its target. One replay then passes, and its inclusion raises the remembered slot. Remembering envelopes would close that, but would also refuse an honest origin's second seal for the same target, whose bytes are equal.

**Test.** `a_finalized_record_is_accepted_again_only_for_a_later_target`.

**Cost.** An empty pool entry stays for 64 slots, as for every other finalized batch.
