# KB1010: a client's stream continued with an ended set

- **Found by** a model, as a lead from [KB851](kb851-observer-verifies-with-an-ended-set.md). It is shown with mock validators, and not on processes.
- **Symptom.** A validator withheld the proof of a configuration. A follower of blocks or of a statement then released later slots, verified with the earlier validators, although other listed ones had the proof.
- **Cause.** Once proved slots showed the change, the follower asked only its own validator for the proof, and went on without one.
- **Fix.** A part that ends over a window after the first proved commitment to an unknown configuration is not released. Its validator must supply the proof, and the part is read again; otherwise the stream moves. Observers are exempt, since they verify with the set of their own chain.
- **Remains.** A stream that starts after the change, or meets two changes in one window, notices up to a window late. Old outcomes need a quorum in any case ([KB13](kb13-retired-keys-prove-expiry.md)).
- **Test.** `a_stream_releases_no_slot_of_a_configuration_whose_proof_is_withheld`.
- **Cost.** A stream of history can read one part twice, when it first meets a change.
