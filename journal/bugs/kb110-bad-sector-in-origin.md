# KB110: a bad sector in `wal/origin` failed every start

Found by a model tester in the fix of KB31, before its release.

## Cause

The copy detection read the file with `fs::read`, and returned its error.

## Fix

The start waits for the file as for any WAL file, so an outage of less than 60 s changes nothing. After that the WAL counts as lost state, and the file is replaced.

Rejected: treating an unreadable file as a missing one, which would let a copy pass as the original.

## Tests

`unreadable_origin_is_marked_for_a_bad_sector_and_not_for_an_outage`. The tester's script passes.

## Cost

Such a start takes 60 s longer, and the validator rejoins with a signing floor although its WAL may be intact.
