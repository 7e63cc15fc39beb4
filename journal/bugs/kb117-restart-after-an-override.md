# KB117: a restart shortly after an override halts the chain again (open)

Found by a model tester, in one run. `wal/damaged` exists until a prune passes the restored records, so the next start counts the same loss again, and the flag has no effect past its slot.

A trial fix made `GroupWriter` remove the marker after the fsync of a rejoin record that the running process appended with an override in effect. It was not merged, because the full tests had not run on it.
Ignoring the marker if the WAL contains an override is unsafe: a backup can contain both.
