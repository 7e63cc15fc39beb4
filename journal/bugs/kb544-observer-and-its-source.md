# KB544: a distant or faulty source held an observer back

Found in the project's own calculations.

| How it showed | Fix | Result |
|---|---|---|
| One connection could not carry the peak from afar | The stream has [stripes](kb681-distant-block-follower.md), and range sync uses six connections, with at least six open requests | In KB681's setup, the lag after 20 s was 13.3, 13.9 and 13.0 s before, and 2.7, 14.8 and 2.6 s after. The second run is [KB932](kb932-one-slow-bulk-connection.md) |
| A source that lagged by 1.5 to 3 s was kept, so lookups were `indeterminate` | A stream that is a second behind gets a [hedge](../hedged-reads.md), and so does a range sync request after 500 ms. The rule that avoided a source after a reply of 2 s is deleted | With the first source 1.7 s late, the lag was 2.0 to 4.0 s before, and 0.3 to 0.5 s after (one run, side by side) |
| A source without proofs made it hold a window of blocks | Its stream fails beyond ten blocks and 128 MiB without a proof | Not measured on processes |

**Tests.** `a_validator_that_lags_at_the_speed_of_the_chain_is_left`, `a_stream_without_proofs_fails_at_the_unproved_limit`, and those of KB681.

**Cost.** A catch-up at the peak took 445 to 518 MB instead of 323 to 348.

**What remains.** At the peak, an observer whose nearest source is 100 ms away stays in range sync, 2 to 3 s behind, so its lookups of unused ids are `indeterminate`.
