# Python as a binding of the Rust client

## Problem

The Python client repeated encodings, proofs, failover and the identity rules in 5,254 lines. KB19, KB61, KB62, KB162 and KB297 were bugs of that copy.
It is now 950 lines of Python over 2,360 lines of Rust, which convert values and hold no protocol rule. Config files, references and receipts files use `delmora-banking`.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Waking Python | No runtime thread attaches to the interpreter. A blocking call waits on a condition variable in steps of 50 ms; an event loop has one socket pair for all its calls | Callbacks from tokio, which race with finalization. A dispatcher thread, which `fork` loses. A descriptor for each call, which 2,000 tasks exhaust |
| Two clients | Each call is one coroutine. The blocking client drives it with a waiter that never suspends | Two copies; a private event loop, which fails inside a running one |
| `fork` | Values of the runtime carry their process id, and a child rebuilds its client and verifier. Before a fork, each worker is blocked between two polls, so that no mutex is inherited locked | Refusing inherited objects: pre-forking servers load the network first. The test of 20 forks under load also passed twice without the pause, which therefore rests on the argument alone |
| `ssl.SSLContext` | `TlsFiles`, and a `TypeError` | A context yields no private key. A relay with Python's TLS needs a thread for each connection, a hook in the Rust dialer, and a change of the caller's ALPN list |
| Panics | The profile `python` unwinds, and the feature `wheel` refuses one that aborts | Changing `release`, on which validators rely |
| KB12 | A receipt keeps its origin: a client's settings, or its file's anchors. `delmora.write_receipts` fetches missing anchors there, and warns if it cannot | Raising, which would break programs that save receipts offline |
| Markers in a file | `read_receipts` yields them only on request | A program of 0.4.0 would count a cancellation as a payment |

## A wrong guess: exit is safe if Rust never attaches

The exit test aborted once with `FATAL: exception not rethrown`. Before Python 3.14, a daemon thread that takes the GIL during finalization calls `pthread_exit`.
PyO3 guards its own acquisitions, but not those of bytecode that runs below a Rust frame: a generator, `UUID.__init__` or a dataclass's `__init__`. The forced unwinding then meets `catch_unwind`.
The module now takes lists, sets slots through their descriptors, and reads files itself. A script with two such daemon threads aborted in 86 of 100 runs before, and in none after.
`test_no_bytecode_runs_below_a_native_frame` checks the cause. What remains are the first use of each class, a finalizer that the collector runs, and a user's own `Mapping` of keys, each in a daemon thread at the moment of exit.

## Speed

Wall seconds for 200,000 transfers, in alternating runs on a fresh devnet. Client and validators shared three cores, at a load average of 26 to 36. Release 0.4.0 ran against its own validators.

| Client | Sign and submit | Look up | Follow and total |
|---|---|---|---|
| Rust | 5.8, 5.4, 5.6 | 3.8, 3.5, 2.5 | 0.26, 0.19, 0.20 |
| Python | 7.8, 6.7, 7.1 | 5.5, 4.8, 4.5 | 0.56, 0.51, 0.33 |
| Python of 0.4.0 | 13.3, 12.5, 11.9 | 15.2, 11.8, 8.8 | 2.9, 2.2, 1.4 |

The validators limit the first two columns. The client's own CPU time is 3.3 s against Rust's 5.1 s for submissions, 1.8 s against 0.75 s for lookups, and 0.45 s against 0.16 s for blocks.
Rust's example signs each transfer singly; with bundles it took 4.3 to 5.4 s and 2.8 s of CPU in an earlier series, where Python took 7.2 to 7.7 s.

Following misses half of Rust's rate in some runs, because each transfer gets its own bundle path, which Rust's example never builds.

| Step | Share of Rust's rate in three runs |
|---|---|
| Paths built by the Python thread | 0.32, 0.45, 0.43 |
| Eight blocks verified ahead; CPU time still equalled wall time | 0.50, 0.41, 0.53 |
| Paths built by one task for each block | 0.29, 0.56, 0.52, and under more load 0.47, 0.37, 0.59 |
| Paths built on demand (chosen), 150,000 transfers | 0.59, 0.76, 0.74 by CPU time; 0.78 or more by wall time |

One retained transfer now holds its batch, of at most 64 KiB, in memory. `copy.copy` detaches it.
