# KB674: one step of a clock left a transfer pending until it expired

- **Found by** a model tester of 0.5.0.
- **Cause.** The API added the core's offset, which is up to 250 ms old, to the present wall clock, so it saw a step that the core holds back, and admitted a dated id before its range.
  The backlog then dropped the transfer as early. The table kept its entry, and every resend attached to that.
- **Fix.** The API's clock is the host's uptime plus the core's offset from it. The table also removes an entry whose validity starts over a quarter of a window ahead, which is before the backlog drops it.
- **Test.** `a_transfer_that_a_wrong_clock_has_admitted_leaves_the_table`. The tester's script, which steps the clock of a real process, passes.
