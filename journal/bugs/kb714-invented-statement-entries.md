# KB714: invented statement entries outlasted the timeout

Found by a model tester. A faulty validator sent a real start frame and then entries without a proof, at 10 MB/s. The reader took 520 MB, or 4.2 GB with blocks of 32 MB, and failed without asking another validator.

**Cause.** Unproved bytes extended the attempt up to 128 full blocks, and that time counted against `read_timeout`.

**Fix.** A stream may have 32 MiB without a proof, or twice the block size or the largest proved part. Beyond that the reader tries the next validator with four times the limit, and a proof resets it.
The time of up to `f` attempts that delivered unproved items does not count against `read_timeout`, for block streams too.

What failed or was rejected:
- A fixed small limit. An honest validator has proofs of old slots only every 64 slots, and a large bank's entries fill them.
- Raising an endpoint's limit only when others exceed theirs. With one honest and one silent endpoint, a large statement would never be read.
- Trying `f + 1` endpoints before any read fails. With 100 validators that are unreachable, a timeout of 30 s would take 100 s.

While no honest validator has a new part, as in a halt, each round raises the limit, up to the earlier one. Several faulty validators in a row do the same.

**Tests.** `invented_entries_are_bounded_and_leave_the_read_timeout_to_another_validator`, `an_excess_raises_the_limit_until_a_proof_shows_what_is_needed`.

**Cost.** A member with over 32 MiB in 64 slots downloads 32 MiB twice, once for each follower, and 160 MiB if it has over 128.
