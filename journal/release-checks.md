# Checks of release 0.5.0

A model ran them on three cores of a shared 32-core machine, whose load average was 40 to 230, and over 900 for some minutes. No latency here is a benchmark.

## What they found

| Check | Finding | Change |
|---|---|---|
| The checker of 0.4.0, during the upgrade | 14 submissions with `Accept: application/vnd.delmora.v1` were paid and answered in JSON. Release 0.4.0 documents 406, and `promises.md` still did. 9a5d49e2 had removed the refusal with its test | Both are back |
| Fuzz target `binary`, after 118,000 inputs | A report of post-dated times decoded with unsorted or repeated members, so one record had many encodings | borsh's `de_strict_order`, for every map. No record of version 3 has a map, so mixed releases cannot execute differently |
| `variants` | `verify` took a statement or a proof of positions with sorted keys for an export: ``missing field `slot` `` | The kind follows from the first line's fields |
| Rust programs of 0.4.0 | Patterns of `Devnet` and `Resolution::Expired` no longer compile | Two rows in the changelog |
| Stored samples under a clock 400 days ahead | Two tests ran for over 100 s. Their set-up could pass a validator before it asked for `delmora resume`, which is the likely cause | It resumes all until each is ready |
| `docs/storage.md` | It lacked genesis 4 and roster 3, and had half a sentence about a checksum that no release writes | Corrected |

## Regression cases

Of the model testers' cases, 153 ran: **150 pass in their last run, and three do not, for the reasons below.**
The 116 of the standard list ran on 42b7e954 and again on 05da8d4b. Of the 37 others, 13 ran on 05da8d4b, and 24 only on 42b7e954, c450565b or cd5ca57d.

Copies of the scripts were adapted as in [tester-scripts.md](tester-scripts.md), and as follows.

| Scripts | Adaptation |
|---|---|
| Revocation lists | A CRL number. `revoked_parent_authority.py` has a list for each issuer. `kb22_unknown_issuer.py` expects that a client of an unlisted intermediate is refused from the start, and its forged list also names a served client |
| Proxies before a client | An HTTP/2 bridge before each. Every proxy prints its requests, and the lying one got the request that it alters |
| Imports of the pure Python client's modules | Those of 0.4.0, only to decode and forge. Two scripts first passed because their proxy raised an exception; a search of all logs for tracebacks found that |
| KB10, KB46 | Without `--reuse-ids`, which is now the only behavior |
| KB55, KB56 (four scripts) | They need a second use of an id, or a UUIDv7 outside its range, which version 4 refuses. They run unchanged on a genesis of version 3 |

| Case that does not pass | Reason |
|---|---|
| KB10 | The known limit: one reference with equal content under two dates is one payment |
| KB22, an invalid revocation file | A valid list followed by a truncated one leaves the previous lists in force, with `tls_reload_failing` 1. `access.md` states that rule, and the changelog lists it as a break |
| KB45, set-up | Its control needs 0.4.0's promise that a used id stops the whole file. That promise is withdrawn: the other rows are paid and reported as `finalized`. A bank that ignores the statuses and sends the file under new ids pays twice, so the changelog has it in bold |

These failed on a loaded machine before they passed:

| Case | Failure | Later |
|---|---|---|
| KB83 | A statement came 69 s after the last restored block, and the script allows 30 s. It is a known limit | 23 s |
| `successive_disk_replacements.py`, `retired_during_restoration.py` | Their set-ups, with slots of 12 and 40 ms, timed out at the highest load | Each passed alone |
| KB25 | Three of six set-ups on 05da8d4b found transfers `unknown` that they expect to be `pending`, beside seven or more cases. The script ignores the submission's answer | A copy that prints it ran 52 times. It failed once, on 42b7e954 beside 14 busy loops, and those transfers had been `overloaded`, so `unknown` was right. The three failures probably had that cause, but their answers were not kept |

One devnet found its port in use by another run, and one did not start, with its log lost. Not run: KB8, which needs the binaries of 0.1.0 and 0.2.0, and the four load scripts.

## Fuzzing

New targets: `gateway` (JSON payments), `records` (signed changes, agent records and payments through execution, snapshots and replay) and `saved_files` (edited receipts, statements, exports and positions).
`binary` has ten more types and `json` eleven, and `ledger` also damages a version 4 directory with its permanent log.

Every target ran 90 s before the fix and 300 s after it, on cd5ca57d's code, and three slow ones 360 s more, at idle priority. The only failure is the one above.

| Target | Inputs | Target | Inputs |
|---|---|---|---|
| `frames` | 25,439,000 | `ed25519` | 566,000 |
| `binary` | 13,418,000 | `saved_files` | 440,000 |
| `gateway` | 6,914,000 | `http` | 342,000 |
| `transfers` | 2,648,000 | `payments` | 341,000 |
| `iso20022` | 2,106,000 | `records` | 81,000 |
| `json` | 2,003,000 | `peer` | 35,000 |
| `wal` | 1,434,000 | `ledger` | 3,400 |

`records`, `peer` and `ledger` run few inputs a second, so they are explored least. Checksums hide most of a stored file's decoders from `ledger`.
No target covers ceremony, configuration or key files beyond their JSON, the gateway's HTTP layer and query strings, or a checkpoint of `reconcile`.

## Variants of users' files

`variants` ran 629 variants of 20 inputs, on 42b7e954: transfer files in CSV with and without ids and in JSON Lines; pacs.008 offline and over HTTP; the gateway's JSON; the configs of a bank, gateway, validator and observer; a scenario; a genesis, two kinds of key, a proposal and a roster; receipts, a statement, an export and positions.
None was misread or crashed. Besides the sorted keys, three ordinary forms of CSV are refused on purpose, each with its remedy: no final newline, an exponent, and an unknown column.
A resend to the gateway with a text in another Unicode form is `AM05`, as for any other changed value.

## Upgrade

Seven validators of 0.4.0 with mutual TLS and a deduplication window of 60 s, under 2,000 transfers a second. Four were upgraded, all four rolled back, all seven upgraded, and the network switched, by the changelog's steps.
Both releases' checkers recorded from the start, the old one until the switch. Six files of 50 rows were paid along the way, four of them by the commands of 0.4.0.
After the switch and a window, each was repeated without client state, under its date and under a new one.

| | 42b7e954, beside seven cases | 05da8d4b, beside two |
|---|---|---|
| Load of 0.4.0 through the upgrades and rollbacks: transfers; p99, max in ms | 276,199; 650, 1,303 | 275,856; 309, 796 |
| Dated ids through the switch | 145,719; 302, 549 | 145,375; 296, 518 |
| Random ids after it, while 20 banks migrate about 277,000 ids | 46,012; 7,677, 8,295 | 45,871; 9,043, 9,586 |
| Unfinished transfers; rows not paid exactly once | 0; 0 | 0; 0 |
| Checker of 0.4.0 | The 14 missing refusals | Passes |
| Checker of 0.5.0 | 123 violations | 88 violations |

Each of the 211 is an attestation with `f + 1` signatures, from a validator that ran 0.4.0 at that moment by its log. `checker.md` states that limit. All seven directories replay and agree.
In the second run 21 slots took a coin view, in four bursts during the rolling restarts, which were only 3.7 s apart.

The first attempt was discarded: its recorders lacked a package, and its script did not match `0.0` in a metric.

## The examples of 0.4.0

Each ran on both releases, and the exit statuses were compared: 19 commands of the bank's and the officer's pages, the CSV and Python examples, the `curl` request, 17 routes, the certificates and their revocation, `validator.toml` with its optional settings, `bank.toml`, `load`, `bench` and 30 scenario files.
Only the two scenarios with `slowdown` differ, which the changelog lists. Of 420 commands and options only `--reuse-ids` is gone, and none of the 79 metrics or of the routes and fields in `openapi.json`.
The Rust example of the crate's page and both timing programs run too, one of them after adding `..` to a pattern.
Not run: the systemd installation, the simulator's and the model's commands, and those for many machines.

## Samples

`payments-v4.tar.xz` is a real network of four with a window of 16 slots. Release 0.4.0 created it and paid two rows. Release 0.5.0 switched it, and added an agent, a schedule, a quota, leader regions, two directory entries, two rotations, one retirement and a governance key.
Member 0 migrated, and paid a batch, a dated id, a pacs.008 and a refused amount, and cancelled an id. An observer followed. With gzip it had 1,058 kB, because the five directories repeat each other beyond gzip's window; xz gives 421 kB.
An hour later, when the chain needs `delmora resume`, the tests pass on 05da8d4b. With `libfaketime` 400 days ahead, each of its tests has passed. That library makes them about six times slower, and one was stopped after 60 s in a second run.

## The gateway over TLS, and the package

With `tls`, curl paid over HTTP/2, HTTP/1.1 and TLS 1.2. A client without a certificate, one of another authority and plain HTTP were refused and logged, and paid nothing. A wrong key, a missing file and a key in place of the authority stop the start with the cause.
`/readyz` needs a certificate too, unlike a validator's.

`dpkg --root` installed the package of a debug build into a minimal root, with `--force-depends`, and ran its scripts there. It created the user and its directory with mode 700, and the binary printed 0.5.0.
A second installation added no user, and a purge kept the config and the data. No unit was started.
