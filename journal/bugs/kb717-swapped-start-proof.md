# KB717: a faulty validator made a saved statement `INCOMPLETE`

**Found by** a model tester. The start frame had the valid proof of slot `from` in place of that of `from - 1`, so the file proved its completeness only from a later time.

**Cause.** The verifier allowed that for every `from`. Only the first slot of protocol version 2 needs it.

**Fix.** The follower refuses it elsewhere, and moves to another validator. Saved files are read as before, since what they prove is true.

**Test.** `a_start_frame_with_the_proof_of_a_later_slot_is_refused`.

**Cost.** None.
