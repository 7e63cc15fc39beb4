# When all clocks are wrong

## Problem

All wall clocks ran an hour ahead for 15 s. Blocks carried those timestamps, slot times followed them (S5), and after the correction the chain waited for that hour.

## Options

| Option | Result |
|---|---|
| Let slot times move back | Rejected: index entries are dropped, and absence is attested, once `start(s)` passes a time. An expired transfer could then take effect, or an applied one again |
| An offset that operators configure | Rejected: a quorum of operators would have to agree on it and restart, during a halt |
| Ignore a forward step for five minutes (chosen) | A short fault never reaches the chain. It does not help if hosts boot with the wrong time; for restarts see `bugs/kb21-clock-step-at-restart.md` |
| Continue from the chain's time, 1/16 slower (chosen) | Slots run again within 6 s of the correction, also after a restart. An hour takes 16 hours to absorb |

Both act on each validator's own clock, before the median (S7). Holding the median instead would keep a validator that started during the fault wrong for five minutes after it.

While the chain is ahead, transfers with near deadlines expire. That answer is true, but banks must sign later deadlines.
