# KB93: one validator held or slowed a client

**Found** by a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Headers ([KB19](kb19-slow-headers-hold-a-python-call.md)) or bodies that arrived byte by byte held a Python call beyond `timeout_s`, and no other validator was asked | httpx has a timeout for each read only | `sockets.py` charges all waits of a request to one budget, which bytes refill at 100 kB/s. A failure also moves later calls |
| One forged stream made both clients fetch configuration proofs after every item | They recorded a block's `configuration_hash` before its chain proof | They record it after the proof |
| 100 open streams stopped a Python client | httpx's default limit on connections | No limit |
| A large Python call took twice `timeout_s` | Chunks started after the first had timed out | None starts after a failure |
| Python ignored `Retry-After` on `overloaded` results | It read the header only for status 429 | It reads it always |
| Python raised `AccessError` while a healthy validator failed briefly | Most endpoints' refusals sufficed | At once only if all refuse, and otherwise after `timeout_s` |

Padded proofs, which held Python's `follow_blocks`, are refused since [KB61](kb61-python-accepts-more-than-rust.md).

**Tests.** `test_transport.py`, and `an_unproved_summary_does_not_outdate_the_configuration` in Rust.

**Cost.** With a refused certificate and one listed validator down, `AccessError` takes `timeout_s`. The Python client names `httpcore`, which httpx already installs, as a dependency.
