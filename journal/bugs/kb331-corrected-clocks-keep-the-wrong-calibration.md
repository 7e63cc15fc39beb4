# KB331: corrected clocks kept the wrong calibration

- **Found** by a model tester, on real processes.
- **Symptom.** Three of four hosts booted an hour ahead, and the fourth stayed down. Two clocks were corrected after 20 s. The chain stayed halted for the whole wait of [KB21](kb21-clock-step-at-restart.md), and then stamped blocks an hour ahead, so valid transfers expired.
- **Cause.** A correction of over 1 s needs `2f + 1` samples. That protects a right calibration from stale samples, but it also protected a wrong first one from a right median.
- **Fix.** After a start the calibrated clock follows any lower median, until the chain's time has come within 10 s of it. An early timestamp can be made up for, and a late one cannot.
  In the tester's script the chain resumes after the correction with the right time, and the transfer is finalized.
- **Test.** `a_corrected_median_replaces_the_calibration_of_a_common_reboot` fails without the fix.
- **Cost.** Until the chain's time has reached a started validator's clock, `f + 1` samples that are behind can set that clock back, as at its first calibration.
- **Limit.** That of KB21: more than `f` clocks that are wrong for the whole wait.

| Option | Rejected, by reasoning |
|---|---|
| Follow the median until the rejoin ends | A process that restarts without a reboot does not wait, and would keep the wrong median. The test includes one |
| Follow a higher median too | A validator that is catching up would give up a right calibration for a later time |
| Always follow a lower median | Stale samples could move the clocks of a running chain |

**A regression that stays.** A second model tester stepped one clock back during the boot wait, just as another was corrected and with one of four hosts down. In 3 of 3 runs the correct validators followed a median with a stale sample back by 124 s, which can end the boot wait early. They recovered within 20 s.
That takes more than `f` faults, like the original bug, whose time an hour ahead cannot be taken back. No test shows it.

## After release 0.4.0

The cause was that the clocks of booted hosts counted like any other. A synchronized validator now takes its median from signing peers only, and an unsynchronized one follows every median, so the special case for a lower median is deleted.
The wait uses the later of the median and the own clock, so a stale low sample cannot end it for a clock that is still ahead.

**Limit.** With more than `f` clocks wrong in turn, a booted validator whose own clock is right can begin with a low median, until `2f + 1` sign. That only makes timestamps early, and S3 bounds them by the slot's start.

**One wrong clock suffices.** A schedule with two clocks that are wrong in turn gave timestamps 120 s early, but so did its control with only the second. A proposer stamps at most 1 s above its own clock, on purpose, since a late timestamp cannot be taken back.
Normally S3 bounds that by the slot's start, but the overdue slots after an outage start before it. The clocks of the other validators stayed right in that schedule.
`a_clock_that_is_behind_makes_no_timestamp_early_after_an_outage` is expected to fail, and passes without the wrong clock.
