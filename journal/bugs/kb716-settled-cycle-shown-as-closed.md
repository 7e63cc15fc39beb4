# KB716, KB865: `positions` called a settled cycle unsettled

**Found by** two model testers. KB716: a faulty validator delayed the read of a current state and answered the fallback with an old one. KB865 needs no fault: if the settlement and the next close share a period, no stored state shows the cycle as settled.

**Cause.** Any state in which a cycle is closed proves its totals, but only a current one shows whether it is settled. The client took the flag from whichever state arrived.
The report's fix, to start the fallback only without a current slot, is not enough: a validator could also answer the current read with an old state.

**Fix.** The client reads a current state without naming the cycle, and an old one only if the cycle is dropped, which implies that it is settled. `StateAge` says which case holds.
Without a current slot for 3 s, and in a saved file, the cycle is `closed, and possibly settled since`.

**Tests.** `an_old_state_never_replaces_a_current_one`, `a_settled_cycle_is_never_shown_as_closed`.

**Cost.** One more read for a dropped cycle. In a halt `positions --cycle` waits 3 s instead of 1 s, so that a slow link gets the definite answer.
