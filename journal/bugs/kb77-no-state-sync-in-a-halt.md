# KB77: a laggard that the quorum needs cannot use state sync

Found by a model tester, on release 0.3.1.

**Symptom.** One of four validators was 6,000 slots behind, and another failed. The laggard never skipped to a state, so the halt lasted for its whole replay.

**Cause.** Peers served only their latest state. It needs replies from `q` peers, of which `q - 1` ran, or the header one window later, which a halt never produces.

**Fix.** After five queries without either, the laggard asks for a slot `W + 64` back. A peer answers such a request with the state at the end of that slot's statement period, which the statement index stores, and whose anchor is already certified.
No message changed. A peer on 0.3.1 still sends its latest state, and the laggard then replays as before.

**Rejected option.** Accepting `q - 1` replies: two retired keys of four could forge a state.

**Test.** `a_laggard_that_the_quorum_needs_skips_to_an_anchored_state`. In the tester's script the laggard now skips. Its limit of 100 kB/s also throttles the key lists, so the halt outlasted the script's 60 s.
At 1 MB/s the laggard skipped after 3.5 s, and the chain resumed after 12 s.

**Cost.** About 3 s, and a replay of up to `W + 64` slots.
