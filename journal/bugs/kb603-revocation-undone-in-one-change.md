# KB603 and KB554: one change revoked a stolen key and kept it valid

- **Found by** a model tester of 0.5.0. `--set-member-key NEW --rotate-member-key OLD --resume-member 1` was admitted, and the thief paid.
- **Cause.** Each check looked at one operation, against the configuration before the change. Execution revokes only the keys that are absent after it.
- **Fix.** `Change::check_member_keys` has all rules, and both admission and `approve` call it: one key operation for each member, no key that a proof lists unless that member still has it, and a resumption only with a key that is new.
  Execution is unchanged, so no protocol version is needed: no honest quorum signs such a change.
- **Also.** `--set-member-key` now accepts the member's previous key while it is still valid, which undoes a rotation to a wrong key. `keygen governance` refuses a voting key that the exchange directory lists as a governance key (KB554).
- **Tests.** `no_accepted_change_restores_a_revoked_key_or_resumes_a_member_with_an_earlier_one` (60 seeds of random changes), `neither_approvers_nor_validators_accept_a_change_that_keeps_a_revoked_key` and `a_governance_key_is_no_voting_key`.
- **Cost.** A late `approve --config` of a resumption that has been executed fails, since its key is no longer new.
