# KB690: one member's reads of an old cycle took gigabytes

Found by a model tester. 640 open requests for `/v1/members/7/account?cycle=1` took a validator from 40 to 3,194 MiB, with 166 MiB charged.

**Cause.** The charge guessed 1 kB for each member, where a state had up to 14 kB, and it ended when the state was read. Each request then kept its own decoded state while it waited for the slot's proof.

**Fix.** A stored state exists only inside the job that reads it. The job takes the account, or encodes the snapshot, as a `Charged` value, which owns its reservation and cannot be moved out of it.
One such job runs for the local disk and one for the cold store, outside the queue of block reads.

The same mistake was in six other places, which kept the latest state while they waited: coverage, absences, the search for ids, and three steps of protocol version 3. Each slot has its own state, of 4 to 10 MB at 20,000 members.
Handlers now get a `StateGuard`, which is not `Send`, so keeping one across an `await` does not compile. `/v1/genesis` is encoded once instead of for each request.

Rejected: charging the decoded state to the client. Its size is unknown before the read, and a large one would exceed every client's share, so that nobody could read an old cycle.

**Tests.** `crates/api/tests/memory` runs every route of a validator and of an observer under a counting allocator, with 96 readers that wait for the storage, cancel, stall or read slowly, and then all routes at once.
The peak must stay within the limit, and what remains at rest within the charge, each with a fixed allowance for caches and running jobs. A route of the OpenAPI document without a probe fails it.

It fails on release 0.5.0, at the state of an old cycle and, run alone, at the JSON of a recent block. The tester's script now peaks at 57 MiB.
One validator with 20,000 members, 16 currencies and 16 cycles peaked at 736 MiB, with 238 charged, under 100 fast and 8 slow readers on each of 13 read routes at once. Its payments were only 4,000 a second.
On three busy cores, the 100 concurrent reads of an old cycle's whole state did not finish in those 45 s.

**Cost.** Old cycles are read one at a time instead of two. `/v1/settlement/state` measures the snapshot before it encodes it.

**Not covered.** A queued job for receipts or for a statement's page still keeps its recent block, or that block's batches, after the cache has dropped it. All requests share such a block.
The test's backend is in memory, so it does not count what the storage allocates for a read.
