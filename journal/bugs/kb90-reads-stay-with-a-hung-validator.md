# KB90: reads and streams stayed with a hung or lagging validator

**Found** by two model testers, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A Rust follower in `select!` never left a paused validator | Each cancellation restarted its timeouts | The wait runs in a task, which the next call joins (`frame_stream/resumable.rs`) |
| With three cut-off validators listed first, commands timed out without asking the fourth | Every second attempt returned to the first endpoint, and each timeout doubled the next | A round tries every endpoint once, and the timeout grows between rounds (`attempts.rs`) |
| Both clients followed a stream at 0.72 of the chain's rate, or 20 s late, for ever | A proved slot earned credit whatever its age | A stream whose blocks are over 3 s old must deliver twice the time that its reader waits (`frame_stream/lag.rs`, `lag.py`) |
| After a halt of 48 s, a statement waited 46 s for a paused validator | The halt's timeouts had doubled the stream's | Silence at the tip lengthens no timeout, and none exceeds the rest of `read_timeout` |

**Rejected.** Asking a standby whether the stream lags: that standby may lag too. The comparison with this machine's clock only selects a validator.

**Tests.** `hung_validators.rs` in `crates/client/tests/client`, and `a_stream_that_is_behind_must_gain_on_the_chain` in both clients.

**Cost.** A client whose clock is over 3 s ahead, or whose link cannot catch up, reopens its stream at another validator after 3 s, and then less often, down to every 64 s.
