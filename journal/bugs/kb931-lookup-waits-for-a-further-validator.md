# KB931: a lookup of unused ids waits for a faulty further validator (partly fixed)

- **Found by** a model, while fixing [KB683](kb683-lookups-wait-for-a-slow-validator.md).
- **Symptom.** With at most `f + 1` listed validators, as most banks have, one that is not the first holds a lookup of 1,000 unused ids, and so a new file, for 12 s.
- **Cause.** "Unused" has no proof, so the client awaits each listed validator for the lookup's timeout.
- **Fix.** A frozen one is now probed, and left after 2.5 s. Test: `a_large_lookup_does_not_wait_its_timeout_for_a_frozen_further_validator`.
- **Second fix.** That probe is now a lookup of one new id, so a validator that answers its status and no lookup is left within 3 s too (on a virtual clock). It replaces the status request, and adds no work. Test: `a_large_lookup_leaves_a_further_validator_that_answers_only_its_status`.
  The cost: a correct one that sends no byte for 2.5 s, and needs over 2 s for one id, is left as well. A file of one row always had that limit.
- **Open.** One that answers the probes and withholds only large lookups still costs 12 s, once for each 100,000 ids. A timeout of a few times the first answer's latency was rejected: a faulty first validator would shorten it, and hide a payment that only a slow honest one proves (KB45).
  Asking without receipts first, within 2.5 s, was rejected on paper for the same reason: a correct validator that searches its history for 3 s gives the same responses, and may be the only one that knows a payment. So no client has both the 3 s and that answer.
  `a_lookup_of_unused_ids_is_not_held_by_one_of_f_plus_one_validators` is expected to fail.
- **Also open.** The first lookup in a minute, and the start of a command, wait 2 s for a frozen validator's configuration. It may be the only one that proves that a set has ended (G7).
  With the first of three validators delaying every response by 1.7 s, `delmora statement` took 4.1 s, and 5.3 s before these fixes (one run each), so it misses the target of 3 s.
