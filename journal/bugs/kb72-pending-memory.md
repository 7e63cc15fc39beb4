# KB72: pending transfers took ten times their budget, and each restart added a copy

Three model testers filled the quota with minimal transfers in a halt. 28 MB of them took 300 MiB, and the seventh restart exceeded 1 GiB.

The quota charged the body and one signature, and the budget took that for memory. Each start logged all pending transfers again, and only finalization prunes the WAL. Requests were not charged for the paths of their bundled transfers, and nobody for the JSON encodings of recent blocks.

- The quota charges a transfer's bytes, with its path, plus 700. That figure is the sum of the table entries in the API and the core.
- A start logs nothing ([KB37](kb37-abort-at-every-start.md)).
- A request is charged its decoded paths. Shared JSON encodings count against the clients' memory, up to a quarter of it; beyond that each reader is charged its own.

The design charged 1,100 bytes under the old limits, which leaves a member 9,000 transfers. One bank at 15,000 a second has up to 8,000 pending, and the bulk bank of `overload` more than twice that.
So the total rose from 32 to 40 MB, and a member may hold twice what remains free instead of once: 20 MB, or 22,000 transfers of 200 bytes.
Counting JSON encodings in the block cache was rejected, because one auditor would then evict the blocks that serve other clients' receipts and statements.

Tests: `restarts_in_a_halt_log_no_further_copy_and_keep_the_charge`, `cached_json_encodings_are_charged_up_to_a_quarter_of_the_memory`, and the quota tests of the API.
All four scripts pass. With a full quota of 36 MB the peak is 88 MiB, and 72 to 76 MiB after each of ten restarts; it is 28 MiB without transfers. The halt with waiting requests and 32 auditors peaks at 287 MiB instead of 1,115 to 1,168.

Cost: a member's queue holds 22,000 ordinary transfers instead of 60,000, and a validator's 44,000 instead of 160,000, so a long halt answers `overloaded` sooner.
In the simulator, `overload` at 100 validators still fills 97% of the blocks. A file of 200,000 rows was paid in 10.4 s by a debug build, with 51,276 `overloaded` answers; the release build of 0.3.1 took 4.8 s, on a busy machine.
With `bench healthy --validators 8 --rate 60000 --max-block-bytes 8000000` the largest bank sends 15,500 a second to one validator. None was refused, with single signatures or in bundles, and the p99 was 543 ms.

## It was not fixed

A model tester showed in release 0.5.0 that one auditor's 160 JSON reads of full blocks took over 4 GiB, with 109 MiB charged. The script above had passed only because the lower quota kept its blocks small.

**Cause.** Beyond the shared quarter, each reader encoded the whole block, 42 MB. If its reservation failed, it fell back to the block's permit, and a recent block has none. It also kept the encoding while a hash of it waited in a queue.

**Fix.** No response holds a block's whole JSON. `BlockJsonCursor` encodes 30 kB at a time, as the client reads. The shared encoding consists of the same parts, each charged as it is made, so a reader can change between the two at any part.
A reader has only a weak reference to a recent block. A stored one is a `Charged` value: it owns a reservation or its permit, and the type has no third case. A reader that resumes compares the certificate instead of hashing the encoding.

Rejected: a permit for each private encoding. Eight permits of 42 MB, and twice that while a buffer grows, would be in no budget.

**Tests.** `crates/api/tests/memory` ([KB690](kb690-old-cycle-reads.md)), and `the_json_of_a_block_in_parts_equals_the_whole`.

The tester's 160 readers now take 208 MiB, against 189 with binary reads, and the halt with 32 auditors passes.

**Cost.** JSON that is not shared is encoded on the I/O thread, in its client's share of that thread. A slow reader no longer has its block encoded and hashed again every 500 ms.
