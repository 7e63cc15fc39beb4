# KB193: a laggard served a checkpoint of an ended quorum too early

- **Found by** a model, after a model tester had noted that the checker accepts such checkpoints at any time.
- **Symptom.** In the simulator, a validator published one less than 5 s into a stall at a handover. Clients of release 0.3.1 report it as an invalid proof ([KB100](kb100-no-receipts-in-a-halt-at-a-handover.md)).
- **Cause.** The delay applied only when a checkpoint replaced one of the same slot. A laggard that held a quorum's votes before it finalized their slot published them all as its first one.
- **Fix.** A checkpoint that only its quorum makes acceptable is not published before the delay.
  A model tester found that a set of one then never published it, since no later vote arrives. The own vote is now counted again with each status: `a_single_validator_proves_its_last_slot_in_a_halt`.
- **Tests.** `a_laggard_publishes_no_checkpoint_of_an_ended_quorum_in_a_short_halt` fails without the fix. The checker now requires the set's last slot, and that the validator showed no later one for 5 s.
  It accepted all three violations of `test_checkpoint_of_a_retired_quorum` before. It exempts a set of one, whose every checkpoint has a quorum.
- **Cost.** That laggard proves the last slots up to 5 s later, like its peers.
