# KB691: a start kept the member list of every past configuration

**Found by** a model tester. With 10,000 members, a validator's start took 1,592 MiB after 2,000 changes, and `configuration propose` took 2,719 MiB.

**Cause.** Five places collected one `Configuration` for each proof, each with its own list of all members: the start, the job for a peer's reply, the discarding of contradicted proofs, the client's `list_configurations`, and the verifier of receipts files.

**Fix.** A job verifies eight proofs and returns the rest for the next one, and a start does the same in a loop. The other three take an iterator, or keep only each member's keys. The client no longer verifies all certificates again in each poll.

**What remains.** The first configuration of each validator set is kept, with its members. Each proof still costs one hash of all members, which its format requires.

**Tests.** `a_start_keeps_few_member_lists_however_many_changes_there_were` and `a_search_keeps_few_member_lists_however_many_changes_there_were` count allocations. `a_long_reply_is_verified_completely` covers the further jobs.

**Cost.** None measured.
