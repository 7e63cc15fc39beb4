# KB200: under a flood the chain stayed behind, and its backlog kept growing

- **Found by** a model that ran the scenario of [KB2](kb2-floods-starve-banks.md) for 90 s instead of 14.
- **Symptom.** With seed 2 the open transfers rose from 15,000 to 155,000, and 59,579 of banks with an honest home were unfinished 10 s after the load.
- **Cause.** No slot counted against a leader while the chain was behind, so the list of suspects (L6) froze. It held four honest leaders, whose views were still timed out early.
  The chain showed those as failures, which displaced the faulty leaders from the schedule's list (S6). Each of their withheld blocks then used up a deadline of over 2 s, which kept the chain behind.
- **Fix.** A failed view counts also while the chain is behind. Three rules keep honest leaders off the list:

| Rule | Without it |
|---|---|
| Nothing counts against a suspect, or for 16 slots after it was one | Views that were timed out in advance can return a replaced suspect to the list. Seed 7 had a p99 of 16.2 s instead of 6.0 |
| The list holds the highest scores, and an undersized block counts a quarter | One honest failure replaced the oldest faulty leader, whose next failure replaced the next. Flooders also make an honest block undersized by leaving out its leader |
| The 17 slots from a halt do not count | `retry-storm` with `late-leader` cleared in 34.7 s instead of 16.3 |

| 90 s of load, seeds 1, 2 and 7 | Before | After |
|---|---|---|
| p99, s | 7.3, unfinished, 10.5 | 2.6, 2.5, 2.3 |
| Longest wait with an honest home, s | 12.0, unfinished, 14.3 | 5.9, see below, 5.5 |

With 300 s of load, seed 2 finalizes all 4,598,609 transfers. The p99 is 4.0 s, and the longest wait 9.2 s.

| Rejected | Why |
|---|---|
| Counting failed views also while queues are measured | 7.6% backup slots at `--cpu-cost-factor 20`, against a limit of 5% |
| That, and no early timeouts while queues are measured | At a threshold of 100 ms, seed 1 of the flood had a wait of 15.7 s; at 300 ms, 9% backup slots |
| No suspects | The backlog clears, but after waits of 18 s |
| A credit of ten blocks' throughput while behind | No clear gain, and more memory |

- **Tests.** The 90 s case of `check-targets`, whose p99 is infinite without the fix, and the unit tests of `suspects.rs`.
  Each part was later reverted alone. That case still passed without the main rule, with a p99 of 5.1 s, and no unit test needed the weight of an undersized block.
  `l6_a_view_that_fails_while_the_chain_is_behind_makes_its_leader_a_suspect` and `an_undersized_block_does_not_replace_a_leader_whose_view_failed` fail without them.
- **Cost.** An honest leader that misses a deadline while a backlog clears can become a suspect. That `retry-storm` has 54 backup slots instead of 36, and clears in 16.3 s instead of 15.4.
- **Not examined.** Leaders that deliver just before each deadline, and so never fail. A flood that keeps the measured allowance over 100 ms still freezes the list.

## Changed tests

Two tests depended on the timing of their seed.

- `a_censoring_leader_delays_transfers_by_at_most_two_leader_rotations` required every transfer within four slots, but a proposal can lose its coin view, and the up to eight slots that are open with it omit its batches. Before this fix, four of seeds 1 to 8 missed that too; with it, five do.
  It now requires in all eight that a coin view decides within four slots, and that every transfer is finalized within eight, which is weaker; they take 3 to 8. It still fails with a threshold of `2n`.
- `an_override_applies_only_at_the_slot_that_it_names` could wipe a disk while another of the four validators was still below its floor. It now waits for that floor.
