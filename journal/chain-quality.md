# Censorship through the leader views

## Problem

One simulator seed, 2202532, finalized every slot and still left accepted transfers waiting. Deadlines were capped below the network's delay, so honest leaders always timed out. With four validators and
three backups, the Byzantine validator leads one view of every slot, and its empty blocks won them all. No slot reached a coin view, where it would have lost most of the time. An attacker who controls delays
can do the same at any size, by placing its validators so that every four consecutive leaders include one.

## Options

| Option | Result |
|---|---|
| Document it as outside the fault model | Rejected: the fallback exists for exactly this network. |
| Every 16th slot has no backups | Not built: it changes which views are valid, and sends slots to coin views in every outage. |
| Time out when a batch has waited too long | Not built: a Byzantine origin could fake that and force coin views. |
| Time out when the last `2n` blocks have at most `f` proposers (chosen, L5) | The seed passes. The evidence is the chain itself, so nobody can fake it, and a timeout is always safe. |

Under that attack, honest blocks recur only about every `2n` slots, so throughput is low. The count starts again after a restart. The threshold [is now `n`](bugs/kb27-leaders-that-control-delays.md).
