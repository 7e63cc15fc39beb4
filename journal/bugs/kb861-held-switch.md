# KB861: a switch that an origin had held was executed after a rollback

**Found by** a model tester. The origin was cut off as it accepted the switch to version 4. `submit` then reported a refusal, two validators went back to 0.4.0, and the healed origin offered the switch. The chain halted.

**Cause.** The validators' versions were checked only at admission, and the origin kept the record until a block held it. `submit` reported a later refusal as final.

**Fix.** An origin withdraws a switch at any link reset, since that peer may now run another release. The sender repeats it, and admission checks again. A proposer skips a switch while over `f` responsive validators do not report its version, which would halt the chain.
It decodes at most one change of each origin for that, because a false one is costly (KB852). After any acceptance, a refusal says that the record may still come into force.

**What failed.** At first one such validator sufficed. Seed 51000683 with `--changes` showed that a Byzantine validator which never reports a version then holds back an admitted switch for ever. It is now a regression test.

**What remains.** A proposer cannot know the release of a validator that is down. If the pools already hold the switch, up to `f` validators that roll back do not stop it, and must be upgraded again. A block that was proposed before a rollback can be decided after it.

**Tests.** `a_link_reset_withdraws_a_switch_and_no_other_change`, `a_proposer_skips_only_the_switch_while_validators_report_no_support` and `a_refusal_after_an_acceptance_says_that_the_record_may_take_effect`.

**Cost.** A switch waits for the command's next poll after a reconnection.
