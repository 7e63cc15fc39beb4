# A validator's side of a change of the set

## Problem

Up to 64 slots are open at once, so two sets share one window. A validator must know who may sign each slot, whose reports to believe and whom to link with, also when it is far behind or has an empty disk.

## Decisions

These were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| When a change applies | `W + 1` slots after its block, so that finalized blocks fix every open slot's set | Draining the window at an epoch boundary: a pause of up to 16 s |
| Whose statuses, clocks and replies count | Only the latest set that is known to be in force | Every set of the window: retired validators may all be faulty |
| When a joiner gets links | From the approval, so that it catches up during the key generation. Its dealing is its statement that it has | From activation: the new set could start without a quorum |
| How a joiner sends its dealing | Through a current validator as the origin, another on each attempt | Its own batches: it has no quota or envelope key yet |
| When a retired validator may stop | Once a quorum of the new set stores every block and proof | At activation: a disjoint set could lack the history |
| How an empty disk finds the set | The chain of proofs from the genesis, from any peer or `bootstrap_peers` | A new genesis file for each set |

A set takes over with a quorum, because it must not wait for `f` silent participants. So a joiner that is down leaves no margin. Refusing such a change was rejected: a joiner cannot connect before the approval,
and one faulty participant could veto every change. `submit` reports the validators that do not respond instead.

A proof that every validator has lost is reported, and an operator rebuilds it with a command. An automatic rebuild was rejected: each validator would read its whole archive, where one is enough.

## The stall of 2.8 s on 100 machines

One run of `reconfiguration` had a longest stall of 2,822 ms. Its records were not available, and it was not repeated.

| Evidence | Result |
|---|---|
| That run's p99 was 965 ms, over 40 s | A stall of the whole chain would have put about 6% of the transfers above that, and the p99 near 2.9 s. So only validators with under a fifth of the load stalled |
| `simulate bench reconfiguration --machine-costs`, 100 validators, one seed | Every second from the approval on has four slots. The longest stall, 639 ms, is at the freeze. The simulator charges nothing for a key generation |
| A trace of that command on later code | The longest stall, 634 ms, is the slot that starts at the freeze and goes to its backup view. No other exceeds 440 ms, so the change adds none |
| Release 0.2.0, 20 processes, 2,000 transfers a second, one run on a loaded machine | Longest stall 565 ms. The p99 of one 5 s interval, which began 3 s after the switch, was 1,554 ms; that is unexplained |
| CPU time at 100 participants and 80 dealings, one run each | A review takes 467 ms on a low-priority thread. The block that completes the key takes 220 ms on the ledger's thread, against 1 ms for an empty one |

The protocol does not pause. The likely cause is local: the testbed starts each successor on the two-core machine of the validator that it replaces, so ten machines ran two validators, a catch-up and two reviews at once.
That is an inference, and a run with separate machines would test it.

| Change | Result |
|---|---|
| Check the subgroup only for the sums of the commitments, since reviewers have checked each | The completing block takes 128 ms. Kept |
| Review only the first `f + 1` dealings without an accusation | A review takes 183 ms. But each lying dealer then costs another round, and the test with `f` liars no longer ended in three blocks. Dropped |
