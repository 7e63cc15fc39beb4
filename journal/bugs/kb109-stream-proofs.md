# KB109: proofs in a stream (not reproduced)

A model tester reported a fault of the proofs in streams, at commit `273bf95` or shortly before. Its report and script were lost before anyone had worked on them, so its trigger is unknown. That tester found no false proof.

A second model tester could not reproduce it with a pause, a halt, a replacement and a growth of the set, one run each: 480 bounded streams and 32 following commands behaved as documented.
It did not try state sync, lost or slow disks, a halt at a handover, or the Python client. Its leads, from the code:

- `StreamProver::poll_proof` discards its next checkpoint at a change of the set, so a slow stream could run more than `window` blocks past `to`.
- `wait_for_execution_proof` ends after 2 s, which could abort a statement on a lagging validator just after a handover.
- Python's `BlockStream` could leave a validator that serves only delayed anchors.
