# KB700: one faulty validator grew a relay's memory without bound

**Found by** a model tester, with a patched validator. It asked one relay to forward 60 kB records, and repeated each after the backoff. The relay grew by 9 MB/s, to 2 GB.

**Cause.** Each repeat was queued with its own copy of the batch, while the pool charged it once. An entry outlived its offer, and then still used up the relay's rate. The standby queue had the same mistake without any backoff, and every poll went through all of it.

**Fix.** An entry holds the digest and the envelope, and the batch is read from the pool when it is forwarded. An offer has at most one entry in each queue. Each finalized slot removes the entries whose offer has left the pool, without a charge.
So the queues need no budget of their own: an entry has about 130 bytes, and the pool charges 512 for each offer beside its batch. `Footprint` counts them, and the simulator bounds that count.

**Tests.** `a_relay_keeps_one_copy_of_a_repeated_offer` counts allocations for both routes. Also `an_offer_leaves_the_relay_with_the_pool`, and the simulator's `RelayFlooder`.

**Cost.** One pass over the queued entries in each slot.

It also makes seed 2 of KB450's halt a known miss. The changes to the relay queue alone move that seed; KB703's does not. The maximum latency in seconds, whose limit is 14, with one run for each of seeds 1 to 8:

| Variant | Seeds 1 to 8 |
|---|---|
| 0.5.0 | 21.1, 12.8, infinite, 22.8, 24.9, 19.6, 20.8, 18.1 |
| With this fix | 18.4, infinite, 25.6, 25.8, 24.1, 23.2, 25.0, 17.8 |
| The same, but expired entries stay queued | 19.9, 14.6, and infinite in the other six |

In seed 2, 24 of 138,216 transfers are unfinished at the end. The first two rows each have one seed that escapes KB450's window of coin views (2 and 3), so eight seeds do not tell this loss from chance.
