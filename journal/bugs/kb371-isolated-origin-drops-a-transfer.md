# KB371: a restart drops what an isolated origin accepted long after the switch (closed)

- **Found by** a model tester, in 2 of 2 runs, as a regression of [KB370](kb370-origin-down-during-the-switch.md). A validator missed the switch from protocol version 1 and stayed isolated for 48 hours. It accepted ten transfers with a lifetime of 63 hours, restarted and caught up. No block had them.
- **Cause.** Its WAL records are of version 1 and have no time. After a restart they equal the records from before the switch, which must be dropped.
- **Not fixed.** The admission time needs a new WAL format, which release 0.3.1 could not open after a rollback; it was not built. KB370's fix stays: without it a row is paid twice, and here a resubmission, which both clients make, pays it once.
- **Closed.** Validators admit nothing under version 1, so the rule that dropped these transfers is gone, with its test. Release 0.4.0 performs that switch, and still has the bug.
