# Receipts that prove the effect

## Problem

A version 1 receipt proved inclusion. One id with two amounts, sent to two validators, gave two valid receipts and one payment.

## Options

These were compared by reasoning; only the chosen one was built.

| Option | Cost | Verdict |
|---|---|---|
| Put the outcomes into the header | A proposer needs the previous slot's result, so slots could not overlap, and commit votes would change | No |
| Wait for the next checkpoint | One more slot, 250 ms, on every receipt | Kept as the fallback |
| One more vote round after finalization | One hop to the second-nearest region, 32 to 49 ms | Used when the previous slot is late |
| Execute before the commit vote, and send a conditional vote with it | One signature a validator, 34 more verifications, 2.4 kB a response | Chosen |

In the first run, of 8 validators with the reference delays, all 349 execution votes were sent before the decision.

The outcome tree has one leaf per batch, not per transfer: about 100 hashes a slot instead of 7,500, and 7 more hashes in a receipt instead of 12. The price is
that a verifier derives the transfer's index from the shape of its path.

A statement head advances once per slot and hashes the previous head, so a statement needs a proof only at its end.

## What a Merkle path cannot prove

- **Absence.** A statement over the validity period proves it, but holds up to 72 hours of the bank's traffic. `f + 1` attestations of a Merkle root of up to 1,000 claims are the short form.
- **Version 1 outcomes.** Their hash is over the whole block, and a path does not reveal a transfer's position, since it hides the other batches' sizes. Proving those sizes
  would take about 75 kB. The same attestations serve instead.

## Wrong guesses

- "A receipt of another body with this id proves a conflict." It does not: an id can take effect again after its retention, so the submitted body may be the earlier or the later
  one. The verdict now bounds the winner's timestamp on both sides, and a property test combines genuine receipts to find a false answer.
- Attesting an absence although the id took effect *before* the body's validity. The statement is true, but a lying validator could show it alone, after the bank had been told
  `finalized` for a duplicate. It was reverted, and that case is `indeterminate`.
- The mutation "an entry stops counting by the block's timestamp" was never caught, because it is harmless: the new entry replaces the old one and outlasts it. The harmful
  variant *drops* the entry, and is caught.
- The mutation that ignores a UUIDv7's time was at first not caught either. The attack signed each id so often that an extension always hid the defect.
