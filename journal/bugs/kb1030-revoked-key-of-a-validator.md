# KB1030: a replaced governance key, or a removed validator's key, could be given again

- **Found by** a model tester, as a lead. A test then showed it.
- **Showed as** an approved change that made such a key valid again, in any role. An old entry in the exchange directory suffices for the mistake, and the key's thief then approves changes or votes.
- **Cause.** [KB380](kb380-revoked-key-is-restored.md) and [KB603](kb603-revocation-undone-in-one-change.md) compared only members' keys with members' earlier keys.
- **Fix.** `Change::check_keys` has one rule for all four roles: a key is refused if any configuration lists it, unless it has that very role in the latest. A validator gets one governance key in a change. Approvers and admission both check it, and execution is unchanged.
- **Test.** `no_role_gets_a_key_that_any_role_has_lost` gives four kinds of revoked key to each role.
- **Cost.** A removed validator returns only with a new key, and its successor needs a new governance key. The agent cannot share a member's or a validator's key. A validator that lacks a proof answers 503 to these operations too.
- **Limit.** No proof lists the settlement agent's keys, so nobody can tell that one was replaced. `--settlement-agent` takes the key itself and no entry, so no stale file selects it.

`a_replaced_settlement_agent_is_not_appointed_again` is expected to fail.

**The agent of the genesis** is known, as a second model tester pointed out. No other role gets its key, and admission refuses to appoint it again once it is replaced. An approver does not know the current agent, so only validators check the latter, and that the current agent's key gets no other role.
Test: `the_settlement_agent_of_the_genesis_gets_no_role_after_its_replacement`.
