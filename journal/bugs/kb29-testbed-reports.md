# KB29: the testbed reported P6 under overload, and P4 in handovers

The models that made the [promise checks](../promise-check.md) saw these reports, and examined only some. The independent checker reported neither promise in those runs.

| Attempt, with 8 validators | Runs | The testbed's violations |
|---|---|---|
| `fault_schedule.py overload`, in which the checker shares member 0 with the load | 3 | One P6 |
| `delmora bench` with that load and those faults, without the checker | 2 | 0 |
| `delmora bench`: three replacements, a halt of 12 s, and a kill of the five remaining validators before the change is in force | 2 | 0 |

**P6 was reproduced once, and was false.** One id of bank 0 took effect in slots 78 and 460, 95.5 s apart with a window of 60 s. The record shows that the checker had signed it with a new deadline,
and submitted it 0.2 s before slot 460. That is a new payment by the promises. The testbed recognizes a transfer by the tag in its debtor account, which the checker copies, and assumes that only its own banks sign.

**P4 was not reproduced.** `bench` cannot repeat the trigger, a kill of the process that records the change. By its code, `History::get_active_slots` ends a retiring validator's slots only if it has that record.
Without it, P4 requires every slot of a validator that rightly gets no block after its handover.

The product and both checks are unchanged. The committed schedules avoid both causes: `full` gives the checker a member outside the recorded load, and the testbed observes no retiring validator;
`overload` relies on the independent checker alone. The earlier reports themselves were not examined again.
