# KB390: a statement of another chain proved a paid row `not_paid`

**Found** by a model tester. Chain A paid a row. Release 0.3.1 started chain B on empty directories, a bank saved B's statement, and the operators restored A. `verify STATEMENT --unpaid FILE --config FILE` then printed `not_paid` and exited with 0.

**Cause.** Both chains have valid signatures. `verify` compared only receipts with the validators' chain, and continued a statement by timestamp.

**Fix.** With `--config`, and for `--unpaid` also on a devnet, statements and exports go through the function that compares receipts. It fetches slot proofs, which every role may read, and compares chain hashes: that of an export's last block, and those of a statement's start, last head and end. No hash in the file links those three, so its author could mix chains. An outcomes root would not do, because all empty slots share one.

**Limits.** A slot proof of protocol version 1 has no chain hash. For an export that ends there, the block hash is compared, whose anchor covers all but the last window. Data directories stay offline, because operators verify them while no validator runs. The confirmation of ended sets stays for that last window, for `--genesis` and for devnets.

**Test.** `verify_distinguishes_another_chain_from_an_outage`.

**Cost.** `verify FILE --config` needs a validator, and exits with 3 without one. `--unpaid` then prints no rows. `--genesis` stays offline.

**Further costs**, which a second model tester showed. `verify --config` exits with 3 while the proof of a statement's first slot is unavailable, as in an outage of the cold store; against validators of release 0.2.0, which serve no slot proofs; and for `--unpaid` in a total outage, even if a row is `paid`. `--genesis` needs no such proof.
