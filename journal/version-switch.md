# The switch to protocol version 3

## Problem

Release 0.2.0 and its successor must execute version 2 alike, in a mixed network and in a replay. Three faults were in that execution: a zero coin share discarded a block's records, a late
cancellation succeeded, and the upgrade from version 1 could set a window that pays a row twice. Also, one upgraded validator could accept a switch that halted the other three.

## Decisions

| Fault | Version 2 | Version 3 |
|---|---|---|
| Zero share | Unchanged, since any other result forks the chain. The remedy is the switch | Accepted |
| Late cancellation | Refused at admission | Also fails in execution |
| Another window | Refused at approval and admission; it needs a quorum of approvals, so that suffices | Cannot occur |
| No expiry | Unchanged | Required, and compared with the block's timestamp as a transfer's deadline is |

A cancellation need not name its key generation: changes are numbered, so only one can be in progress before it.

An expiring change has a record tag of its own. Release 0.2.0 skips it as undecodable, so under version 2 it must fail before it counts toward a block's `f + 1` approval checks.
An empty list of operations as the marker was rejected, because 0.2.0 decodes and counts that.

The first implementation took the slot's version after the old configuration had been removed in its last slot. It ran version 3 one slot early, which would have forked a mixed network. The test of the
boundary found it.

## Reports of support

A new field in the status message would be undecodable, and so misbehavior, for 0.2.0. A new message type is ignored. It is sent only while a lower version is in force, and forgotten with the link, so a
rollback withdraws it. Reports on the chain would make the rule part of execution, but 0.2.0 cannot execute them.
