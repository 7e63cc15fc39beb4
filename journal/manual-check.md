# Checking the manual of release 0.3.0

A model followed the README, the banks' pages and the changelog from a clean clone of `4effdef`.

## The upgrade

Release 0.2.0 ran a ceremony and four validators with mutual TLS and a deduplication window of 30 s, until the chain was four windows old.
The commands were upgraded first, then each validator; one was rolled back and upgraded again; then the network switched to protocol version 3.
A payment succeeded after each of the four upgrades. Each recheck of the id history took about 17 s. This network's files are the sample `upgraded-v3`.
The Rust and Python examples of 0.2.0 ran unchanged.

| Found | Change |
|---|---|
| The changelog had no step for the switch. After it, `delmora blocks` of 0.2.0 fails with `invalid index_hash` | A step, which names auditors |
| It had no step for the mode of `validator.toml`, and still called the systemd unit of 0.2.0 new | Corrected |
| A statement of a time range still has version 1, and 0.2.0 fails on it with a JSON error | Documented. The number is that of the API's start frame, which did not change |
| The first example's date would expire, and its file did not exist | Rewritten |
| `fault-cases.md` named a test that was renamed | `tests/test_docs.py` checks those names and all links |

A wrong guess: commands for one transfer took 0.25 s instead of 0.04, which looked like a regression. That chain was younger than 64 slots, so the tip had no anchor and each command waited for a checkpoint.

For 200,000 transfers, Python's lookup took 7.1 s and 372 MiB, where 0.2.0 was reported at 41 s and 1.3 GB on four cores. In one run their receipts took 33 MB instead of 947; Python read them in 3.8 s and wrote them in 0.8 s.

## Duplicated mechanisms

The handshake limit and the history server now share one token bucket. These stay separate:

| Mechanism | Reason |
|---|---|
| The fair queues of the core and the API, and the history server's round robin | The core's limits the rate of the `f` heaviest peers, on the caller's clock. The API's only orders, and nests connections in clients. The history server knows a request's cost only after serving it |
| The client's retry budget, the disk's I/O budget and the pacing of restored blocks | None has both a fixed rate and a burst |
| One backoff function in the core, one in each client, and single expressions in the core | The core counts milliseconds and the client `Duration`, and they would share one multiplication. The expressions have their own factors or caps |
| `rustc-hash` in the simulator | It iterates over a table, and needs the same order in every run and on every processor. The product's fast tables use the keyed `ahash`, since clients and peers choose their keys |

The import cycles that remain in `types` and `storage` join the files of one structure: the transfer index (11 files, from 22), the archive with its version 1 (two of 3), transfers and bundles (4), receipts (4),
a configuration and its verifier (3), and governance and its executor (2). `banking` has none. What a search for copied lines still finds in these crates is field lists, attributes and test setup.
