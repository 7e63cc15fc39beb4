# KB692: a member recovered the caps that preceded the network's first transfers

- **Found by** a model tester of 0.5.0, who recovered six of six caps in 5 s.
- **Cause.** A block's salt hashed only transfers' signatures, and the seed starts at zero. Until another member's first transfer, a member knew every input of `statements_root` except the caps, and tested guesses against it.
- **Fix.** With the genesis parameter `salts_agent_records`, each record of the agent enters the seed in its own slot. No member receives its signature.
  Every ceremony sets the parameter, since an agent can be appointed later. A devnet sets it only with `--net-debit-cap`, and `testbed deploy` never, so that release 0.5.0 runs beside them. One party holds all their keys.
- **Rejected.**
  - Activating the rule by a record. Release 0.5.0 would skip the record, so a rollback would fork the chain hash, as in KB600. It refuses a genesis with an unknown parameter.
  - Refusing a member's own cap until two members have sent a transfer. It breaks the documented set-up, in which caps precede payments, and the state does not show who has sent a refused transfer.
  - Withholding those slots' proofs from members. Every chain hash and anchor exposes the same root.
- **Tests.** `no_commitment_confirms_a_guess_of_a_cap_that_precedes_all_transfers` was the expected failure. It now also covers a later agent, the salted hash in `schedule_hash`, and a slot with the attacker's own transfer.
  `no_record_enters_the_salts_of_a_genesis_without_that_rule` keeps earlier chains unchanged, and shows that the first test fails without the rule.
- **The tester's script** takes its genesis from `testbed deploy`, and so still recovers all six caps. With a build whose `deploy` sets the parameter, it recovers none.
- **Cost.** Release 0.5.0 and its clients cannot read a new genesis.
- **Limit.** A genesis of an earlier release lacks the rule. If no two members have sent a transfer there yet, they submit one each before the first `set-cap`.

**That limit is an open bug.** `no_commitment_confirms_a_guess_of_a_first_cap_on_an_earlier_genesis` is expected to fail. A second model examined two fixes for such a genesis, on paper:

- *Admission refuses a cap while the seed may be guessable.* The state cannot tell. It counts a member's permanent ids, and its payments in a currency that already has caps, but no dated id, and a statement's head does not say who sent.
  So the rule would also refuse the first cap of a busy network. It would refuse the set-up that the manual of 0.5.0 shows, too.
- *The agent adds a secret under the existing rules.* A path shows the hashes of subtrees, so each account needs its own. The agent controls only a cap and its slot, and the seed takes only members' signatures.
