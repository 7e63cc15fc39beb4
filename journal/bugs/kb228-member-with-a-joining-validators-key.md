# KB228: a member with a joining validator's key blocked later changes

- **Found by** a model tester.
- **Symptom.** During a key generation, `--add-member` accepted the key of a joining validator. After the handover, every change that kept both was refused with `already in use`, even the suspension of another bank. The error named no owner and no remedy.
- **Cause.** A change's keys were compared with the configuration, and not with the participants of the key generation.
- **Fix.** Admission refuses such a member key, so `propose`, `submit` and proposers do. The error names both owners and `--set-member-key`, which can be part of the blocked change.
- **Rejected.** Checking it in execution, or checking only a change's new keys there: release 0.3.1 would execute the same blocks differently.
- **Limit.** A proposer of an earlier release, or a faulty one, can still include such a change if a quorum has approved it.
- **Test.** `a_member_is_not_admitted_with_the_key_of_a_joining_validator`, which also asserts the unchanged execution.
- **Cost.** None.
