# KB951: one small bank waited 22 s for a frozen validator

Seen once, in `peak-region-outage` on 100 machines with commit 70cea1e1. Bank 8240 lists two validators of the frozen region and one of another. At least seven of its transfers, from 10 s after the onset, completed together, the first after 22.5 s.
Its machine had lost 5.3 of its 8 cores to other guests. The client keeps no log of its probes, so the run itself is untraced.

**The wrong guess** was that the third validator's probe had timed out, and that the region's return ended the wait. 22 s is the timeout of a submission.

## Method

`frozen_validators.rs` applies up to 13 random disturbances to one bank: stalls of its CPU, slow links, short freezes, halts, broken connections and lost probes. Among them all listed validators but one freeze.
Without the lost probes, 43 of 1,500 seeds waited over 10 s, and with them 120. Seed 601 has the same list and waits 22.3 s, from 11 s after the freeze.

| State | Wait | Fix |
|---|---|---|
| A bank that had left a slow home returned when its backoff ended, on an answer of up to 10 s before | Starts seed 601 | The return needs the answer to a probe that was sent after the backoff |
| That home's probe was overdue already, which did not count as a silence | The same | It counts |
| While a validator answered nothing, the baseline of its stall followed each proof of a standby, so no proof was ever beyond it. A backoff of moves led here too | Until the submission's timeout | The first proof fixes the baseline |
| Frozen standbys that were parked never failed again, so they displaced a working one that had failed later | Up to 64 s, with over four endpoints | Parked endpoints come last |
| After one slow probe, a standby's broken connection was replaced only after four times that probe's time | Up to 20 s | A broken connection has the plain timeout |
| A probe was lost on a connection that works | Up to 64 s in the model; a silent connection is replaced sooner | A needed endpoint is probed again every 8 s |

With an interval of 4 s for the last, 3 of the 1,500 waited over 10 s. But the shared validators' model then took 5.0 to 5.3 s to recover from a twentieth of its processor time, against 4.0 to 4.6 before. With 8 s it takes 4.6.

## What remains

The client spares a validator whose probes were slow for up to 6 s. A bank with over four endpoints, of which four are frozen, also waits for its probes' timeouts, which are four times the last probe's time: 16.7 s after probes of 4 s. `a_frozen_validator_is_left_within_three_seconds_after_slow_probes` is expected to fail.

**Tests.** `a_frozen_validator_is_left_after_any_disturbances`, `a_bank_does_not_return_to_a_home_that_has_frozen_since_its_last_answer` and `frozen_standbys_do_not_displace_one_that_has_failed_later`.
No seed needs the second row's fix once the others are in place. The scenario was not run again.

**Cost.** A return home takes one more round trip, and a needed frozen validator gets a probe every 8 s.
