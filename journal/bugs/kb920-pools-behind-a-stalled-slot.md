# KB920: certified blocks behind a stalled slot filled the pools

- **Found by** a model, when the simulator's bound on pools failed in an experiment with fsyncs of 1 s and a raised credit.
- **Cause.** A certificate renewed the credit, also while an earlier slot stalled. One more slot becomes active each second, so pools could hold up to a window of full blocks beyond the eight that their memory estimate assumes.
- **Fix.** A certificate renews the credit only within eight slots of the last delivered one.
- **Test.** `a_stalled_slot_does_not_let_origins_fill_a_window_of_blocks`.
- **Cost.** While one slot stalls, slots over eight later get nearly empty blocks.
