# KB1011: a validator could pad a receipt's proof with later slots

- **Found by** a model, as a lead from [KB713](kb713-padded-configuration-proof.md). It is shown with mock validators, and not on processes.
- **Symptom.** A receipt's outcomes can be proved by one step for each later slot and a checkpoint. A client accepted 1,000 such steps, and would accept any number that fits a response. A receipts file with that proof can exceed its limit on a line.
- **Cause.** Every step is covered by the checkpoint, so the proof is valid at any length.
- **Fix.** A client refuses a validator's slot proof with over 256 steps, before it caches it. A correct one sends fewer than 64, since an older slot has an anchor. Saved files verify as before.
- **Test.** `a_receipt_whose_proof_is_padded_with_later_slots_is_fetched_from_another_validator`.
- **Cost.** None.
