# KB900: a faulty validator more than doubles the time of a file of several windows

**Found** by the test of [KB711](kb711-one-receipt-per-request.md), on the virtual clock. Open.

A file of 60,000 rows takes 1.9 to 2.0 s. With 7 of 23 faults of the home validator it takes 4.0 to 7.4 s, against a target of twice the healthy time. Every row is paid.

**Cause.** A bank that fills its window cannot tell a faulty validator from a saturated chain at once. Claims of progress extend the stall timeout by 2 s, and a validator that was left keeps its requests for up to four stall timeouts while it finalizes some.

| Remedy | Slowest fault, s | Why it was not kept |
|---|---|---|
| A fast canary moves the bank on a timer, without a further receipt | 7.4 | It gained at most 0.5 s, and no case met the target |
| That, and two stall timeouts instead of four | 5.4 | Saturated validators of release 0.4.0 got 16,088 resends where the test allows 1,140 |
| A canary after 1 s without any receipt, whose success voids the validator's claims and its grace period | 7.4 | Two of 14 cases met the target. `validators_that_are_all_late_by_changing_amounts_cause_few_resends` then failed |

**Test.** `a_file_of_several_windows_takes_at_most_twice_its_healthy_time` is expected to fail.
