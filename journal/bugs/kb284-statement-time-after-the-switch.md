# KB284: `statement --from-time` failed for a time just after the switch to protocol version 2

**Found by** a model tester: "slot 21 ran protocol version 1", for a time after the switch at slot 30.

**Cause.** Timestamps are ordered only across a window of slots, so a time range starts one window before its first block.

**Fix** (`range.rs`). If that window includes the switch, the statement starts there, provided that the certified header of each omitted slot precedes the time. Starting there without that check was rejected: it can omit transfers of the range.

**Test.** `a_statement_starts_at_a_time_just_after_the_switch`, on both sides of the last timestamp of version 1.

**Cost.** Up to one window of header requests, only for such a time. A saved statement lacks those headers, so `verify` proves it complete only from one window after the switch.
