# KB231: without the proof of the switch from version 1, an edited batch was paid again

**Found** by a model tester. A machine without state got no configuration proof, because all validators had lost them or its only one withheld them. It paid the edited row of a paid batch.

**Cause.** Protocol version 1 has no statements, so the batch's search was skipped if the client knew no later version. Nothing proved that the chain still ran that one.

The same assumption gives a date its deadline, and the probes their windows, although the upgrade may have set another window.

**Fix.** While version 1 is the latest that a client knows, it needs the proof of a current slot of that version: the commands before they send any row, Rust's `Client::compute_expiry_ms`, and Python before a renewal or the submission of a computed expiry. Otherwise nothing is sent, and the exit status is 3. Only the commands' refusal has a test.

**Test.** `a_new_batch_is_not_sent_without_the_proof_of_the_switch`. The tester's script passes with both triggers.

**Cost.** On a network of version 1 those calls wait for one more slot, and fail in a halt. Between the switch and its proof they [wait](kb236-no-submission-after-the-switch.md).
