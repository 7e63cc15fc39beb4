# KB21: a restart bypassed the guard against a clock step

Known from the runbook's caveat. A model tester stepped all clocks by four days and restarted the validators: the step entered the chain, and no transfer with a correct date was paid afterwards.

The guard compared the wall clock with the process's own monotonic clock, so a new process accepted any time.

| Option | Result |
|---|---|
| Start from the chain's time, and hold the difference | Rejected: after every outage the chain's time would lag for five minutes |
| Record the accepted time against the host's uptime and boot id, in `clock.json` | Chosen. It also covers a step while the validator is stopped |

After a reboot the elapsed time is unknown. If a step was on hold, the validator continues from the recorded time and holds again. Otherwise the wall clock applies.

What remains has no fix: hosts that boot with a wrong clock see exactly what they would see after a long shutdown. A step that lasts five minutes is accepted too, and the chain's time never moves back,
because expiry proofs rest on it. Both are outside the fault model, which allows `f` wrong clocks.

Test: `a_start_continues_from_the_accepted_time`, which fails if the record is ignored. The tester's script passes.
Cost: one small file, written at a start and when the clock has moved. A restart no longer forces a correct step; deleting the file does.

## Why no rule closes the rest

Take two runs of the same disks. In one, all hosts are off for four days. In the other, they are off for a minute and boot with clocks that are four days ahead. Uptime, boot id, wall clock, `clock.json` and every message are equal, so the validators act alike.
The first run must reach the wall clock's time without an operator, or a transfer with a current date stays `early` or pending (P5). So the second reaches it too, after the same delay. The same holds for a step that lasts, against a clock that is corrected.
A rule can only choose that delay:

| Option | Result |
|---|---|
| Hold every reboot for five minutes | Helps only if the clocks are corrected meanwhile. After every real outage, blocks would be stamped hours behind, and apply transfers whose deadlines have passed for their banks |
| Hold until the kernel reports a synchronized clock | A wrong time server reports that too, and a host without one never does. The systemd unit already starts after `time-sync.target` |
| Move the chain's time back later | An expiry proof would become false: the transfer could still be paid |
| Absorb the lead faster than 1/16 | Slots slow down by the same fraction, since `start(s)` advances by one interval for each. No transfer is saved |
