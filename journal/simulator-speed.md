# The cost of a seed at 100 validators

## Problem

Seeds 44000008 and 44000015 with `--validators 100 --changes` did not finish in 20 minutes. The target is five minutes each. Both have 128 validators, of which 33 are Byzantine and many flood.
The guess was the key generation, which one thread repeats for every validator. It was about a fifth and a quarter of the two profiles.

## Changes

Shares are from `perf`, and all times from single runs on a machine with more runnable threads than cores.

| Cause | Share of the profile | Change |
|---|---|---|
| `BoundedState` summed the pool's batches after every step | 25% and 31%, and 41% later in the runs | The pool keeps the sum |
| Each validator decoded all dealings, and executed the same records | Field multiplications alone were 15% and 22% | The feature `memoization` shares both results, for equal inputs only. They are now under 2% |
| Floods filled hundreds of index tables of 128 entries at each validator | Index maintenance was 24% and 36% of the rest | Table sizes grow with the network, eightfold at 100 validators. All background work is now 10% |

Every invariant runs as often as before. Each validator still decrypts and checks its own shares.

| Not kept | Result |
|---|---|
| mimalloc | Nothing for small seeds, and 7% over five seeds at 100 validators. The soak's heap count would need an unsafe wrapper |
| Thin LTO in the `simulation` profile | At most 16% less time over those five seeds, since that build also skipped the sum of the pool. It took 12 CPU minutes. A long campaign can set it in the environment |

## Result

Both seeds pass, and both miss the target.

| Seed | Minutes | Simulated seconds | Slots | Steps |
|---|---|---|---|---|
| 44000008 | 13 | 121 | 112 | 11.6 million |
| 44000015 | 20 | 542 | 233 | 18.5 million |

The profile is now flat, and the runs are long. A key generation lasts about 60 slots, and the second seed has more than one. Blocks of 100 kB hold 15 dealings, each lying reviewer accuses every dealer,
and a block executes eight reveals. Meanwhile the attackers hold the chain under one slot a second, and keep flooding. Larger blocks or fewer flooders would shorten the seeds, but test less, so they were not tried.

Seeds without changes are cheap: 132 of them took a median of 8 s, and at most 150 s.
