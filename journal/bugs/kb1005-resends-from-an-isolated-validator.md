# KB1005: a small bank left an isolated validator late

- **Found by** `check-targets`: `gray-failure --drop-messages` had a maximum of 1,793 ms against 1,374 before, and a limit of 1,500.
- **Wrong guess.** The request window, which landed at the same time.
- **Cause.** A trace of the slowest bank showed two waits. After a needless resend in the first cut, it kept its transfers for 600 ms with a validator that reported isolation in the second.
  And that validator's `pending` answers merged all open requests into one, so transfers that were already final waited for the receipts of newer ones.
- **Fix.** A move from an isolated validator resends at once, as a large bank's already did, and its requests keep their boundaries.
- **Result.** 1,605 ms with the first change, and 1,141 with both. With 31 validators, the first took seeds 1 to 3 from 1,724, 1,824 and 1,566 to 1,342, 1,080 and 1,337.
- **Test.** That case of `check-targets`, whose known miss is removed.
- **Cost.** A bank resends its open transfers also if the validator's isolation ends within 600 ms.
