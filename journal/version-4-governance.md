# Governance, old versions and the simulator in protocol version 4

## Limits on ids

Quotas must be governed, and a validator must be able to go back to release 0.4.0 after the switch is scheduled.

| Option | Result |
|---|---|
| Fields of the configuration | The block that schedules version 4 would hash differently from 0.4.0, and every verifier of configuration proofs would need them |
| Limits inside the change that switches | 0.4.0 cannot decode that record and skips it, so the two releases would fork |
| Replicated state outside the configuration, set only once version 4 is in force | Chosen. The default of 32 million holds until then |

The cost: no proof shows a client that a limit is in force. The first version of `configuration submit` treated such an operation as reflected by every
configuration, and so printed `verified` before it was executed. It now waits until the validators state that the change's number is used, and says that this is unproved.

`propose` takes `ID=N` or `default=N`, and no bare count: a forgotten id must not change the quota of every member.

## Old versions

`legacy.rs` of `types` names each difference between the versions as a predicate of `ProtocolVersion`, and holds the rules that only version 1 has.
Execution has its own `legacy.rs`, because the validity of a transfer is decided in that crate. A configuration keeps its version as a number, since one that this release
does not implement can be scheduled. The check of the upgrade's window was a rule of admission under version 1, where nothing is admitted any more, so it is deleted.

A roster's id does not cover its format's version, so only the current format is signed. Earlier ones still finish, because `genesis finish` is how an operator recreates its key file.

## The simulator's model

`id_model.rs` checks both directions of each outcome in version 4: a use needs an id that was never used, and a refusal needs its cause. It never forgets an id, and has no retention.
It makes one exception, the limit in [identity-rules.md](identity-rules.md): a UUIDv7 that version 3 paid over a window before its time, until its import.
The banks of the benchmarks now use dated ids, as the libraries do.

An overlap of a member's keys was first left out; [key-changes.md](key-changes.md) has it.
