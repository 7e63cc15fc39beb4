# KB21: a restart bypassed the guard against a clock step

Known from the runbook's caveat. A model tester stepped all clocks by four days and restarted the validators: the step entered the chain, and no transfer with a correct date was paid afterwards.

The guard compared the wall clock with the process's own monotonic clock, so a new process accepted any time.

| Option | Result |
|---|---|
| Start from the chain's time, and hold the difference | Rejected: after every outage the chain's time would lag for five minutes |
| Record the accepted time against the host's uptime and boot id, in `clock.json` | Chosen. It also covers a step while the validator is stopped |

After a reboot the elapsed time is unknown. If a step was on hold, the validator continues from the recorded time and holds again. Otherwise the wall clock applies.

What remains has no fix: hosts that boot together with clocks that stay wrong see exactly what they would see after a long shutdown. A step that lasts five minutes is accepted too, and the chain's time never moves back,
because expiry proofs rest on it. Both are outside the fault model, which allows `f` wrong clocks.

Test: `a_start_continues_from_the_accepted_time`, which fails if the record is ignored. The tester's script passes.
Cost: one small file, written at a start and when the clock has moved. A restart no longer forces a correct step; deleting the file does.

## A rolling reboot

A reboot still bypassed the guard while peers kept the right time. In the simulator, seven hosts booted 5 s apart with clocks an hour ahead, and a block was stamped an hour ahead about 20 s after the first.
A validator now treats a lead of over 10 s over its first calibrated clock as a step, and holds it. That also covers a lost `clock.json`.

| Option | Result |
|---|---|
| Hold if `f + 1` peers are behind | Rejected: `f + 1` hosts that boot with a reset clock would hold back a majority with the right time |
| Hold any lead over 1 s | Rejected: a sample's error is up to half of its round trip, so slow links could make all hold |
| Hold a lead of over 10 s over the first median | Chosen. With at most `f` wrong clocks, that median lies between two right ones |

Test: `a_rolling_reboot_into_wrong_clocks_never_reaches_the_chain` violates `Validity` without the fix.
Cost: if most of the first `2f + 1` clocks are behind, a right one is held too, for up to five minutes.

A model tester found that a restart of all validators ended that hold. `clock.json` now has it too: `a_lead_over_the_first_calibration_stays_on_hold_after_a_restart`.

## A common reboot

A step during a reboot of all hosts entered the chain at once, even if the clocks were corrected seconds later. Holding the old time is wrong after a real outage (see the table below), but signing nothing is right in both runs.
A validator now ends its rejoin only once the host's uptime is a fifth of its clock's lead over the next slot, or five minutes, or `f + 1` peers can sign. A correction removes the lead, and so ends the wait.
It is safe because it only delays the rejoin, by a bounded time. It uses the uptime, so a restart of the process neither bypasses nor repeats it.

A first version measured the lead on the wall clock. A corrected validator then rejoined while the median was still an hour ahead, and its transfers stayed pending. The calibrated clock avoids that, and `f` wrong clocks cause no wait.

A model tester found that nothing named the wait, and that it delayed a devnet. `/readyz` now names it, and a devnet sets `DELMORA_SKIP_BOOT_WAIT`.

Test: `a_common_reboot_into_briefly_wrong_clocks_never_reaches_the_chain`. The expected failure is now `a_lasting_step_of_all_clocks_never_reaches_the_chain`. It replaces a unit test that required the rejected hold.
Cost: an outage that ends with a reboot of a quorum lasts up to a quarter longer, and at most five minutes. `a_common_reboot_extends_an_outage_by_at_most_a_quarter` checks the first bound.
It compares with a restart of the processes alone. After 60 s, one validator resumes in 14,980 ms of 15,010 permitted, and four in 15,190 of 15,340. With a divisor of 4.8 in place of 5 it fails, at 15,830 ms.
`clock_ahead_of_the_chain_is_accepted_only_five_minutes_after_a_boot` sets the uptime of a real process, and fails if the node does not pass it to the core.

## Why no rule closes the rest

Take two runs of the same disks. In one, all hosts are off for four days. In the other, they are off for a minute and boot with clocks that are four days ahead. Uptime, boot id, wall clock, `clock.json` and every message are equal, so the validators act alike.
The first run must reach the wall clock's time without an operator, or a transfer with a current date stays `early` or pending (P5). So the second reaches it too, after the same delay. The same holds for a step that lasts, against a clock that is corrected.
Up to `f` hosts that kept running do not separate the runs, since they could be the ones with wrong clocks.
A rule can only choose that delay:

| Option | Result |
|---|---|
| Hold every reboot for five minutes | Helps only if the clocks are corrected meanwhile. After every real outage, blocks would be stamped hours behind, and apply transfers whose deadlines have passed for their banks |
| Hold until the kernel reports a synchronized clock | A wrong time server reports that too, and a host without one never does. The systemd unit already starts after `time-sync.target` |
| Move the chain's time back later | An expiry proof would become false: the transfer could still be paid |
| Absorb the lead faster than 1/16 | Slots slow down by the same fraction, since `start(s)` advances by one interval for each. No transfer is saved |

## After release 0.4.0

Fixed by rule R2 ([restarts-and-clocks.md](../restarts-and-clocks.md)): waiting no longer accepts a step, the runtime record replaces `clock.json`, and a boot over an hour past the tip needs `f + 1` signing peers or `delmora resume`.
The argument above assumed that a long outage must end without an operator; that promise is withdrawn. `a_lasting_step_of_all_clocks_never_reaches_the_chain` passes, with a step of 3,601 s in place of 3,600 s,
since the rule is "over an hour past the tip", and the tip can be a slot ahead. The mutation `trust-boot-clock` fails it.

**Limit.** Hosts that boot together with clocks up to an hour ahead, and stay wrong for the whole wait, put that time in the chain: they equal an outage of that length.

## After release 0.5.0

**Tried and undone: five minutes in place of the hour.** Clocks that stay half an hour ahead then no longer entered the chain. But every common outage of over five minutes needed `f + 1` operators,
and `a_common_outage_of_over_an_hour_needs_f_plus_1_operators`, which also requires an unaided recovery below the hour, failed. A power loss of all hosts is an ordinary fault, and more than `f` wrong clocks are outside the model.
The bug would also stay, for steps of up to five minutes.

The cold store, which exposes snapshots ([KB31](kb31-fork-by-an-ended-set.md)), is no witness of the time: a directory has the host's clock, and the time of its last watermark is the outage's start in both runs.

`a_common_reboot_into_clocks_that_stay_half_an_hour_ahead_never_reaches_the_chain` is expected to fail.

A bucket's `Date` header would be a witness, and was not built. It is optional and can be down at the boot, so the rule would have to sign without it, as for the watermark. If it is wrong, it turns every power loss into a halt that needs `f + 1` operators.
Banks' deadlines are no witness either: a member can sign any. Without an outside input, the two runs of [the proof above](#why-no-rule-closes-the-rest) with an hour in place of four days have equal inputs, and the first must recover unaided.
