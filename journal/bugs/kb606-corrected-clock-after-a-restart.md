# KB606: a corrected clock stayed rejected after a restart

- **Found by** a model tester.
- **Symptom.** A quorum's clocks stepped back by 30 minutes, the processes restarted, and the clocks were corrected. The chain's lag then grew by 2 s every 30 s.
- **Cause.** A correction is recognized by the highest accepted offset. The runtime record had only the current one, so the new process held the correction as a forward step.
- **Fix.** The record has their difference, `backward_step_ms`. It follows the bytes that release 0.5.0 reads, with their hash, because that release overwrites only those and would leave an outdated value behind.
- **Rejected.** A second format version: a rollback to 0.5.0 would ignore the record, and lose its protection.
- **Tests.** `a_backward_step_can_be_reversed_after_restarts` and `release_0_5_0_reads_and_replaces_the_record`.
- **Cost.** One hash of 94 bytes for each record. A step back under 0.5.0 is forgotten at the upgrade, and its correction then needs `resume`.
