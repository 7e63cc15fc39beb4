# KB380: a change gave a member a revoked key

- **Found by** a model reviewer, who compared the limit of [KB23](kb23-unsafe-settings.md) with the promise "Stolen keys". An old entry in the exchange directory suffices for the mistake.
- **Cause.** Admission compared a new key only with the member's current one. With an earlier key back in force, its thief could sign again.
- **Fix.** `check_unused_key` refuses `AddMember` and `SetMemberKey` with a key that the genesis, a configuration proof or a scheduled configuration gives to any member, unless that member still has it.
- **Test.** `no_member_gets_a_revoked_key` failed without the fix.
- **Cost.** A key change cannot be undone; the member needs a third key. Each such operation copies the proofs, which are in memory.
- **Version 4.** Admission alone was not enough: a faulty validator, or one that lacks a proof, could still admit a change that a quorum had approved. From version 4 on the governance state lists the revoked keys, and execution skips such a change, also one that hands a key from one member to another. Test: `execution_gives_no_member_a_key_that_version_4_has_revoked`.
- **Options.** An unbounded list would break the bound on a sync reply, so it keeps the last 4,096 keys (128 KiB). Seeding it at the switch from the configuration proofs would make execution depend on data outside the state, which a validator may lack. Recording keys under version 3 would change its chain hash.
- **After 0.5.0.** For a key that was revoked before version 4, or over 4,096 revocations ago, only admission refused, and a validator that lacked the proof admitted it. Now `approve` makes the same check ([KB603](kb603-revocation-undone-in-one-change.md)), and a validator that lacks a proof answers 503 to a change with a new key.
  Test: `neither_approvers_nor_validators_accept_a_change_that_keeps_a_revoked_key`.
- **What approvers see.** Offline, `approve` knows the proofs that the proposal carries and those that are stored. The `change_hash` covers the former, and `show --config` checks against all, so a proposer who omits proofs is noticed by any operator who runs that.
