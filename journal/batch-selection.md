# Which slot takes which batch

## Problem

After 10 s without a quorum, 40 proposers build blocks at the same moment from the same pool. If each takes the
oldest 2 MB, 39 blocks are repeats. The proposers cannot coordinate, since they are in the fallback for lack of communication.

## Options

1. **Leave out what was seen in other proposals.** Enough on the fast path, where proposals are 250 ms apart. It does nothing for simultaneous ones.
2. **Partition by digest modulo the number of open slots.** Proposers must agree on that number, and an old batch can land in the last slot.
3. **Each batch names the slot that it was sealed for, and only that slot may take it.** Disjoint, but a batch that misses its slot needs another.
4. **As 3, and a batch moves on past every slot whose block is known to lack it** (chosen, D3).

Options 1 to 3 were rejected on paper, not built. The first form of option 4 counted a coin view slot as "known" only when
decided. With four coin slots always in flight, a batch that missed one would then never be eligible. Counting the own proposal as the
slot's expected block removes that starvation.

The rule needs no state: the proposer of `s` finds the highest earlier slot without an expected block, and takes only batches with a later target.

## Against an adversary

A leader that hides its proposal from the next leaders keeps one slot unknown to them, and so holds back every batch that has missed its target.

| Option | Result |
|---|---|
| Work out what the unknown slots' proposers take, and take the rest | Built and removed: 23% repeats after a halt with link delays of 0 to 500 ms, against under 5%. |
| Fill spare bytes with all batches of a late proposal | Built and removed. Under `slow-leader,proposal-hider` with 31 validators the p99 was 977 to 1,792 ms in four runs, against 523 to 943 ms without it, and `fallback-storm` had 13% repeats against 5%. Probably the backup's block is then empty, and L6 suspects it. |
| The same only for batches that have missed their target, and not after a halt (chosen) | No change in that attack with 100 validators (1,016 ms): drawn leaders already break the pattern that it needs. It bounds the wait when faulty leaders do recur. |
