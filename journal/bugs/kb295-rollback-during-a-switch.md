# KB295: release 0.2.0 diverges while the switch to version 3 is scheduled (open)

- **Found** as a model tester's lead in [KB285](kb285-old-release-diverges-at-the-switch.md), which has the cause. The rollback was not run.
- **Not fixed.** Switched chains already contain those hashes, and admission can prevent neither a later rollback nor a switch that release 0.3.1 admits.
- **Test.** `a_chain_hash_of_version_2_is_independent_of_the_leader_rule_of_version_3` is expected to fail.
