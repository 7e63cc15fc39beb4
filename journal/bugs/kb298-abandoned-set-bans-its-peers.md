# KB298: a validator of an abandoned set bans its peers

- **Found by** a model tester, in 2 of 8 runs. After an override had given up a replacement, a validator started from a directory of the abandoned chain. It stayed at `awaiting signing floor` instead of exiting. The chain continued.
- **Cause.** Each side takes a certificate with a signer outside its own set for malformed, and bans the sender. The conflict is detected only by a certificate whose signers are all in both sets. The peers' warning needs a current status of that validator, so it does not persist.
- **No exit.** The options below were rejected by reasoning.
- **Test.** `a_validator_of_an_abandoned_set_is_unready_with_the_cause`, which replaces an expected failure that required the exit. Every certificate of its chain needs the validator that the abandoned change removed.

| Option | Result |
|---|---|
| Do not ban for an unknown signer | The validator still verifies no block of the real chain, so it does not exit |
| Stop at a quorum certificate of an earlier set | Retired keys could stop every current validator |
| Stop if `f + 1` of the own set report fewer proofs | So do validators that have lost a proof's file |
| Stop if `f + 1` of the own set state another chain hash | The set of a backup may have ended, so `f + 1` retired keys could stop an intact validator and have its directory discarded |

## After release 0.4.0

The state machine changes nothing here: the validator lacks evidence, not a state. The evidence that it has, the third option above, is too weak for an exit but enough for a hint.
Once `f + 1` of its set report that they passed its configuration's first slot without that configuration, and its chain stands still, `/readyz` says so and names the runbook.
The reports outlive the links, which the bans keep closing. The missing exit remains as a limit: it takes an override, and the stale validator signs nothing and harms nobody.

The expected failure `a_validator_of_an_abandoned_set_exits_with_the_cause` is restored. It now waits for the exit or the report, instead of the first ban.
