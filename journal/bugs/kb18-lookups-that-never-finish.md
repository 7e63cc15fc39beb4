# KB18, and the clients' part of KB14: a slow lookup failed on every attempt

**Found** in the project's own calculations, and shown by a model tester: a lookup of 120 receipts in 120 old blocks, on a disk of 20 MB/s, got status 503 after 10 s each time. Checks of ids against a cold store could time out in the same way.

**Cause.** Each retry repeated the whole request of up to 1,000 keys.

**Fix.** After slow failures both clients ask for a quarter of the keys at a time, and keep the results of each part. Each part that succeeds renews the timeout.

**Tests.** `a_lookup_that_always_times_out_is_split`, and Python's `test_lookup_that_always_times_out_is_split`. The tester's script uses no client, so it does not show this fix.

**Remains.** A program that calls the API itself has to split its requests. No test uses a real cold store.
