# KB295: release 0.2.0 diverges while the switch to version 3 is scheduled

- **Found** as a model tester's lead in [KB285](kb285-old-release-diverges-at-the-switch.md), which has the cause.
- **Reproduced** on real processes. Three of seven validators went back to 0.2.0 three seconds after the submission. They showed wrong hashes for slots 45 to 98, a checkpoint request returned wrong ones too, and the chain halted when they stopped before slot 100.
- **Not fixed.** Switched chains already contain those hashes, and admission can prevent neither a later rollback nor a switch that release 0.3.1 admits.
- **Test.** `the_last_chain_hashes_of_version_2_commit_to_the_leaders_of_version_3` asserts that stored chains replay.

## Why no fix exists

The wrong hash is computed and signed by a released binary, from a certified block and its own directory. This release can change only the right hash, the block or the directory.

| Option | Result |
|---|---|
| Adopt 0.2.0's hashes for those slots | Release 0.3.1 computes today's, so its validators would diverge instead, and switched chains would no longer verify |
| Encode the switch so that 0.2.0 refuses its block | It needs a new record, which 0.3.1 cannot execute either. A validator of 0.3.1 still admits the old one |
| Mark the directory once the switch is scheduled | Tried with version 3 in `identity.json`. Release 0.2.0 then refuses to start, but so does 0.3.1, to which a rollback must work. By reasoning, it also misses a validator that stops between the admission and that block |
| Mark it before the validator reports version 3 | That is its first start, so no rollback to either release would remain |
| Close the links to 0.2.0 once the switch is scheduled | The first wrong hash is that of the scheduling block itself, which such a validator helps to certify |

If release 0.3.1 admits the switch, no process of this release needs to take part at all.

## Closed

This release does not perform that switch, and does not run beside 0.2.0. The switch to version 4 has no such fault: no slot of version 3 commits to anything of version 4.
