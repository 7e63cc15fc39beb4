# KB107: two short read outages counted as a bad sector

Found by a model tester in the fix of KB33, before its release.

## Symptom

A lookup met an outage of under a second, and 62 s later another lookup of the same page met a second one. All four validators deleted the intact index table, and executed nothing until they had rebuilt it.

## Cause

Only a successful read of the same range cleared a failure. A page that only lookups read can go unread between two outages, so the 60 s ran from the first.

## Fix

A thread repeats each failed read every second, and a success clears the failure. It runs only while a failure is recorded, and never for the simulated disk. It reads through the caller's handle, which survives a rename, or else opens the path again.

Rejected: restarting the timer after a pause between two failures. A bad sector would then never be confirmed for a caller that reads less often than that, such as a rare lookup or the upload of a large segment.

## Tests

The unit tests of `read_failures.rs` cover two outages, a bad sector whose second read is a day later, and closed and removed files.
The tester's script passes. With a fault that lasts from the first lookup on, the second lookup still discards the table on all four validators.

## Cost

One thread and one read a second for each failed range, of at most 64 in a file, and one a minute after the first 60 s. These reads bypass the background budget.
A read that has failed for 60 s stays confirmed for up to a minute after the device recovers.
