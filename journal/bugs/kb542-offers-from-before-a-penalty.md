# KB542: offers from before a penalty can wait 64 slots

Found by a model, from the rules of [KB450](kb450-flood-of-repeats-starves-an-origin.md). Fixed.

- **Cause.** Blocks omit the excess offers of a penalized origin. False demands make an honest origin's offers excess ones, and a member can then get it penalized.
- **Attempt.** Omit only the offers that arrived while their origin was already penalized and beyond its credit. A flooder's first offers then get into blocks, and voters must fetch them.
  The maxima of KB450's halt, seeds 1 to 8, went from 16.6, 11.5, 13.1, 13.2, 12.0, 17.8, 13.9 and 12.7 s to 23.2, 15.9, 13.4, 14.5, 13.1, 18.4, 12.4 and 15.9. It was not kept, since that attack needs less.
- **Fix.** A block takes one such offer from before the penalty, so voters fetch at most one more batch.
  A variant that took it only as the block's first excess offer had maxima of 16.0, 11.3, 9.8, 18.2, 9.6, 11.1, 12.1 and 13.8 s in that halt, against 22.2, 9.9, 12.3, 13.8, 15.3, 11.1, 10.9 and 16.2 without it. The final rule has no regression in `check-targets`.
- **Limit.** Such origins share that one batch a block until they are within their credit again. The double attack was not run on a network.
- **Test.** `a_block_takes_the_offers_from_before_a_penalty`, which was an expected failure.
