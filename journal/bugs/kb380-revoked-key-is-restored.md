# KB380: a change gave a member a revoked key

- **Found by** a model reviewer, who compared the limit of [KB23](kb23-unsafe-settings.md) with the promise "Stolen keys". An old entry in the exchange directory suffices for the mistake.
- **Cause.** Admission compared a new key only with the member's current one. With an earlier key back in force, its thief could sign again.
- **Fix.** `check_unused_key` refuses `AddMember` and `SetMemberKey` with a key that the genesis, a configuration proof or a scheduled configuration gives to any member, unless that member still has it.
- **Test.** `no_member_gets_a_revoked_key` failed without the fix.
- **Cost.** A key change cannot be undone; the member needs a third key. Each such operation copies the proofs, which are in memory.
- **Limit.** It is a rule of admission, since execution cannot change. A validator of 0.3.1, a faulty one, or one that lacks the proof still admits a change that a quorum has approved.
