# KB701: a state reply of 913 kB made a syncing validator allocate 6 GB

**Found by** a model tester, with a patched validator. It sent the real last block, and a snapshot with one amendment of 20,000 members and 3,999 empty ones.

**Cause.** `ChainState::from_snapshot` built a configuration for each amendment before anything was compared with the commitment. An observer did so even before it had confirmed the block's chain hash, and a client that reads `/v1/settlement/state` before it had verified the slot's proof.

**Fix.** `ChainState::from_received_snapshot` compares the `schedule_hash` first, which it computes from the snapshot's own parts. All three callers prove the commitment before they call it; the client has the type `ReceivedState` for the step between.
No snapshot may have more than `window` amendments. A validator bans the sender of a state that does not match a confirmed block.

The limit on amendments alone was not enough: 64 copies of a list of 140,000 members, which fits a reply, are 700 MB.

**Tests.** `a_false_snapshot_is_refused_before_its_configurations_are_built` counts allocations. Also `a_snapshot_with_more_amendments_than_window_slots_is_refused`, and `the_sender_of_an_inflated_state_is_banned` with the simulator's `StateInflater`.

**Cost.** The schedule of a received state is hashed twice.
That simulator test also passes without the fix, so only the first two show it.
