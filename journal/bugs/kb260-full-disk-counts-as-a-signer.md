# KB260: a validator with a full disk counted as able to sign

- **Found by** a model tester.
- **Symptom.** With one of four disks full, the others showed no warning and a fault margin of 1. With two, they reported `halted` and `4 of 4 validators respond and can sign`.
- **Cause.** A status stated only the signing floor, and statuses need no write.
- **Fix.** While a write fails, a WAL operation has taken over 4 s, or a [migrated index](kb26-stale-index.md) is uncompared, the statuses and the own report state that the validator cannot sign. Peers then also skip its views without a wait.
- **Safety.** No signing rule reads the flag, and a faulty validator can already send such a status.
- **Rejected.** Counting every peer that is a window behind: in a halt nobody falls behind.
- **Test.** `full_disks_halt_the_chain_with_a_reason_and_free_space_resumes_it` requires that all four name both validators.
- **Cost.** A validator whose archive alone fails loses its views while it can still vote.
