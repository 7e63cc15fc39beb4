# KB225: the runbook allowed the next disk replacement too early

**Found by** a model tester who followed the runbook on four validators.

**How it showed.** The runbook and the changelog said to wait until `delmora_archive_missing_slots` is 0. On a small chain that took 1 s, while the validator
was below its signing floor for 32 s. The next replacement left two of four unable to sign, and the chain halted until an override.

**Cause.** The text of KB36's fix replaced the condition "`/readyz` is 200" instead of adding to it. The restoration and the floor are concurrent.

**Fix.** Both texts name both conditions. The tester's control, which waits for both, passes. Only text changed, so there is no test and no cost.
