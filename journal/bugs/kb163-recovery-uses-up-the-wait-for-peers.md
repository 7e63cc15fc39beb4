# KB163: a slow recovery used up a restarted quorum's wait for its peers

- **Found by** a model tester, in the mitigation of [KB31](kb31-fork-by-an-ended-set.md).
- **Symptom.** Three of four validators started from unmarked snapshots, and their WAL recovery took 6 s. They did not wait for the intact validator, and forked the chain in two of two runs.
- **Cause.** The wait of up to 5 s began at the start of the process, but the links open only after the recovery.
- **Fix.** It begins at the first answer of a peer.
- **Test.** `a_slow_start_does_not_shorten_the_wait_for_an_intact_peer`.
- **Cost.** While a validator is down, a restarted quorum resumes up to 5 s after its links connect, instead of after its start.
