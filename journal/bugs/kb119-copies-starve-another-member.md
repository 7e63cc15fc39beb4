# KB119: one member's copies made another member's transfers expire

- **Found by** a model tester, with eight honest validators and blocks of 400 kB.
- **Symptom.** One member kept the blocks full through one validator, and in each slot sent the same 28 transfers to four others. Another member's transfers at one of those waited for up to 29 s, and 11 of 28 expired.
- **Cause.** The origin sealed the victim's transfer into one batch with the copies. That batch was over an eighth repeats, so it got only spare bytes, of which the flood left none, and was superseded (D10).
  The origin then sealed the victim's transfer with the next slot's copies, without a limit on the repetitions. Transfers that expire supersede a batch in the same way.
- **Fix.** An origin counts how often it has requeued a transfer. After the first time the transfer shares a batch only with other requeued ones, and after the second only with its own member's. Other members, however many, thus supersede at most two of its batches.
  The first version failed `a_known_id_with_a_later_deadline_reaches_a_block`: a resubmitted repeat, sealed alone, had the digest of a finalized batch, which pools refuse for 64 slots. Such a refusal now resets the count.
- **Test.** `another_members_copies_in_a_shared_batch_delay_a_transfer_by_a_few_slots`, which fails without the fix. In its run the victim's transfers waited 2 to 11 slots and two were never applied; with the fix they wait 2 or 3.
- **Result.** With the tester's script the longest wait is 1.0 s. The old build beside it had 4.4 s and no expiry in that run; the script depends on timing.
- **Cost.** More and smaller batches after a halt in which banks resent their transfers.

| Not built | Why |
|---|---|
| A batch for each member at the first requeue | After a halt most batches are superseded once, and each holds transfers of many members |
| Separating only the members that had a repeat in the batch | Colluding members could take turns, each for one more round |
