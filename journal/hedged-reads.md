# Hedged reads and streams

**Problem.** Reads judged a validator by absolute limits: a timeout, 10 MB/s, and twice the chain's speed. Each was too strict for a slow link (KB615) and too lax for a faulty validator (KB683, KB715, KB544).

**Rule.** A reader that waits asks one more validator for the same thing, and keeps the one that proves more. Absolute limits remain only to end a read at which no validator makes progress.

| Question | Options | Choice |
|---|---|---|
| Comparing streams | Try validators one after another; or race two from one slot | The race. Ranges differ in size by orders of magnitude, so successive samples are not comparable |
| What wins | Bytes; or proved slots | Proved slots, by a factor of 1.5. Bytes can be invented, so twice the bytes only prolong a race |
| The second stream's parts | Merge them; or use only its first | The first. Statements of two validators end their parts at different slots. A winner is reopened, which repeats at most 500 ms |
| Budget of streams | A fixed interval; or half of the time waited | The second, so races grow with the logarithm of a read's length. Time in which the reader computes does not count |
| Budget of lookups | A share of all reads; or a rate | A rate, with a refund for a hedge that wins. With a share, a bank with few lookups would soon have none |
| Which reads | All; or lookups and sync | The second. Small reads time out after 2 s anyway, some wait for a slot, and a coverage costs every validator a signature just when all banks ask |
| Observers | As validators; or preferred | Preferred while they deliver 2 MB/s and gain on the chain. A loaded observer would otherwise lose its auditors to the validators |

## What the model test refuted

`frame_stream/tests.rs` shares one link among the streams, on simulated time. Its limits and seeds were not changed.

| First version | Result | Now |
|---|---|---|
| A hedge with under 32 KiB in a check is free | 1.6 times a plain download at 1 Mbit/s | Only its first 16 KiB are |
| A race without a proof ends after 16 s, then 32 s | 2.2 times, for a part of 111 s beside invented bytes | The faster stream then becomes the active one |
| Bytes are compared for the last 500 ms | 2.3 times, with a validator that pauses before each part | Also since the race began |
