# Assumptions about libraries and the operating system

Each assumption was compared with the manual page or the source of the locked version. Peer links are in `network-io-design.md`.
No test cuts a real disk's power here: the WAL's power-loss tests use a simulated file system, and a device that acknowledges a flush without
performing it defeats all of this.

## Files

| Assumption | Source | Result |
|---|---|---|
| `fdatasync` covers a changed file size and the device's cache | fsync(2) | Holds |
| A new name needs an fsync of its directory | fsync(2) | Done for WAL files, segments, `identity.json` and every created directory |
| `O_DIRECT` alone is not durable | open(2) | Every direct write is followed by `fdatasync` |
| 4,096 bytes satisfy the alignment | open(2): usually the device's logical block size | Holds up to 4 KiB sectors. Larger ones fail with `EINVAL`, and nothing is acknowledged |
| Direct I/O from the heap must not overlap `fork` | open(2) | A validator starts no child process |
| A second fsync does not report an earlier failure | fsync(2): the error goes to the descriptors open at that time | The WAL and the archive write the data again before they retry. WAL recovery drops cached pages before it reads |

## SQLite

| Assumption | Source | Result |
|---|---|---|
| The bundled version does not lose commits | Reports of the WAL-reset race, which affects versions through 3.51.2 | **3.50.2 was affected.** The race needs a checkpoint and a commit on different connections, and only one connection writes, so it probably could not occur. Upgraded to 3.55.0 anyway |
| `synchronous = NORMAL` suffices, because a start replays the lost commits | `sqlite3.c`: in WAL mode only `FULL` syncs at a commit | **Wrong with a cold store.** Eviction ignored the index, so a start could need an evicted slot, and an unreachable store would then stall the chain. Now `FULL`, and eviction stops at the flushed slot |
| Damage is noticed | Database pages have no checksums | The index has its own. A valid but stale database page, as in a copy of a running validator, passes them, and **nothing noticed the wrong outcomes**. The ledger now compares each certified anchor with its own chain hash and stops, at most one window late |

## object_store 0.14.3

| Assumption | Source | Result |
|---|---|---|
| A completed upload to a directory is durable | `local.rs`: only `with_fsync` syncs the file and its directories | It is set |
| An upload to a missing directory fails | `local.rs`: `new_staged_upload` creates all parents | **Wrong.** With the volume unmounted, segments went to the root disk and the local copies were removed; the next mount hid them. The configured directory must now exist |
| `NotFound` means a lost object | `map_open_error` | **Also an unmounted volume**, which started needless repairs. Now an error of the store |
| The same on S3 | AWS's `GetObject` reference: 403 without `s3:ListBucket` | The permission is documented. Without it a lost object counts as an outage and is not repaired |
| Requests end | `client/mod.rs`: 30 s each. A directory has no timeout | **A silent store blocked reads of local blocks**, by holding the API's two archive threads. The test of that fix found the same for its four encoding permits. Cold reads now have their own of both |
| An acknowledged upload has the right bytes | | Not assumed: the object is read back before the local file is removed |

## Signatures

| Assumption | Source | Result |
|---|---|---|
| A batch accepts exactly what single verification accepts | ed25519-zebra 5.0.1 `batch.rs` and `verification_key.rs`; commonware `signing/core.rs` | All four paths multiply by the cofactor and require a reduced `s`. Batch coefficients are 128 bits, from `rand::rng()` |
| A coin has one encoding, so it elects one winner | blst 0.3.17 `e1.c` | Decompression refuses an unreduced `x` and stray flag bits, and `verify` is called with the subgroup check |

## API and client TLS, HTTP/2

| Assumption | Source | Result |
|---|---|---|
| The API requires a client certificate | rustls 0.23.49 `client_verifier.rs`: anonymous clients are denied by default | Holds, and is tested. Its handling of revocation lists did not hold, and is replaced (`api-access.md`) |
| Clients verify the server | The Rust client uses the standard verifier with only `ca_file` as roots and the URL's host as the name; the Python client passes its `SSLContext` to httpx | Holds |
| A silent connection is closed | hyper 1.13.1, hyper-util 0.1.23: the 30 s header timeout needs a timer, and covers protocol detection | The timer is set |
| One connection carries thousands of requests | hyper's default is 200 streams; h2 0.4.21 closes a connection after 20 streams that were reset before they were accepted | Both are set to 4,096 |
| Small messages are harmless | h2 closes a connection whose unread `DATA` frames under 256 bytes exceed a budget of half its window, or after 100 empty ones | Final frames are exempt, so one-transfer requests do not count. Streams send no empty chunk |
