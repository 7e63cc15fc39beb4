# KB19: slow headers held a Python call beyond its timeout

**Found** by a model, and shown on real processes by a model tester. A listed endpoint sent its response headers byte by byte. The call outlasted `timeout_s`, and asked no other validator.

**Cause.** httpx has a timeout for each read only, and every byte started it again.

**Fix.** `sockets.py` charges all waits of a request to one budget, which received bytes refill at 100 kB/s. When it is spent, the request fails and the call moves to the next validator. [KB93](kb93-one-validator-holds-a-client.md) has the same cause for bodies.

**Test.** `test_single_bytes_do_not_extend_a_timeout`.

**Cost.** A response that is slower than 100 kB/s for longer than the budget fails. The client names `httpcore`, which httpx already installs, as a dependency.

**Superseded.** The Python client is now a [binding of the Rust client](../python-binding.md), and the code of this fix is gone.
