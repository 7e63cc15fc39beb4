# Structure of the protocol core

## Problem

The known wedges of this design (a certificate without its block, a lost state request, a validator that
signs again after losing its disk) sit between the voting rules and sync, the pool and the WAL. A simulator
finds them only if all of these run inside it.

## Decisions

**Everything with protocol state is in one sans-I/O crate.** The node and the simulator are both thin drivers.

**The core withholds messages until their fsync.** Two options:

| Option | For | Against |
|---|---|---|
| The output has an "after fsync" list that the driver sends (etcd's `Ready`) | One thread hop less per vote | Every driver can get V1 wrong. Own votes need a second path back into the core, or a certificate could carry an unsynced own vote. |
| The core keeps the list and releases it on `Input::Synced` (chosen) | V1 exists once, and the simulator tests the production code for it | One more wake-up of the consensus thread per fsync |

**Signing stays on the consensus thread; verification does not.** A signature takes 12 microseconds and a healthy slot needs about six.
A coin share takes 0.2 ms, once per coin view. Verification and coin combination are `Ingress` and `Job`.

**Coin shares are checked as a combination.** One share costs 1.5 ms to verify, so 34 would cost 51 ms. Combining and checking the
result costs 2.9 ms. Single shares are checked only after a failure.

## Changes to the starting design

| Starting design | Built | Why |
|---|---|---|
| R5 drops most messages for later views | Only later *coin* views are dropped | Leader views are bounded by `backup_views`. A collector can see votes for a backup view before its entry certificate, and dropping them would cost a round trip. |
| C4 always times out; C6 sends the decision to all at once | A validator that has decided does not time out, and forwards the decision only if no commit certificate follows | In the usual case everyone decides at once, and this saves two all-to-all rounds. Liveness holds because the escalation timer is finite. |
| Blocks that were voted for stay until finalization | Only winners' blocks stay after their view | Only a winner's block can become a lock. Otherwise each coin view would pin 100 blocks. |
| Origins calibrate against each leader's clock | One calibrated clock, the median of all (S7) | It needs no per-leader state, and a stepped clock stops being a fault. |
| A checkpoint proves every chain hash | Only the newest checkpoint is kept | The certified header of slot `s + WINDOW` already proves the chain hash of `s`. |
| Batches and blocks have no count limit | 64 KiB a batch, 2,048 batches a block | A manifest of 18,000 digests from each of 33 faulty proposers in 64 slots would hold 1.2 GB. |
| Not covered | Slots whose WAL records were pruned are never signed again | If the archive loses its tail after a prune, the finalized slot moves back into slots whose votes are gone. |
| Not covered | A link reset also requests the peer's state | The dropped messages can include a state request. |

## Read-only context

One mutable `Context` with 20 fields let any component change any other. Now components read the context, write to the outbox, and receive the pool or the block store only if they use it.
Borrowed views for each component were the alternative; they need a struct and a constructor for each, and hide the same fields. A campaign of 1,500 seeds printed the same counters before and after.
