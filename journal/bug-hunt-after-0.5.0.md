# Model testers on release 0.5.0 and on its fixes

Each tester ran unchanged programs as separate processes, on one shared machine, and had not written the code. [bugs/](bugs/README.md) has a file for each find.

## On the release

| Part | Finds | What held |
|---|---|---|
| Core | KB851, KB852, KB853, KB810 | 16 changes of the set under partitions and crashes; a faulty dealer; 340,000 random signed messages; 56,000 slots in cold stores with lost disks; 2,640 lookups among 5.3 million ids |
| Clients | KB850, KB862, KB863, KB864 | 109,831 answers of the Rust client across the switch, also with a lying validator; 15,000 results under false coverage; 231,000 gateway payments in cuts and a halt |
| Operators | KB860, KB861, KB865 to KB870 | 169 overlapping changes with 105 faults; 79,456 recorded operations under 65 faults; about 700 altered files |

## On the fixes

| Part | Finds | What held |
|---|---|---|
| Restarts, storage, keys | A late mount defeated the fix of KB31, and made that of KB608 refuse the right volume. A refused delta list blocked the corrected one (KB22). All three are fixed. The fix of KB503 costs an operator in version 3, which the promise now states | 23 faults under a recorded load; upgrades and rollbacks with 0.5.0; 69,780 transfers across key rotations; kills around the repair of KB600; 22 power losses of all |
| Banks | Nine: a stale status made a paid row finally `limit_exceeded` (two triggers), remainders of KB6, KB10, KB45 and KB611, and three regressions | 17 rounds of concurrent commands of both releases under caps, kills and pauses |
| Gateway | Ten, all about claims (KB831 to KB838). The worst gave 100 `ACSC` for one debit, so forms that share only an `EndToEndId` are no longer joined | 1,230 groups of racing forms through three gateways under faults; 3,704 payments of a fault load; 432 pages of the feed |
| Reads, files, settlement totals | The first fix of KB6 read the whole chain for each new name, and was undone. A quoted row that was commented out (KB890). KB891 | A mixed network with 0.5.0, caps and 30 cycles; stalled block readers; 15 ordinary files |

No tester has run the corrections of these finds, or a faulty peer against the fixes of KB700 to KB713 and KB850 to KB853.
A separate model read all 45 groups of changes to existing tests. It found seven weaker than necessary, which were then repaired, and expected failures that accepted any error.
A second one confirmed those repairs, except that `a_header_is_searched_once` was never seen failing. It holds two points open: the new row of KB450 in the known misses is a lost target,
and the flood test, which now runs alone, may hide a small regression in the decoding of consensus messages (KB96).

One checker flagged 7 transfers around the switch that were `pending` and never paid. They were probably refused as `unmigrated`, which the promise "Accepted transfers" allows, but nobody confirmed that.

## Leads of that pass

All were run later, and became KB1002, KB1003, KB1010, KB1011, KB1030 to KB1034, KB1060 and KB1061.

- Each reconnection of one peer makes every origin resend its late batches without backoff.
- A faulty peer that accepts dials and closes at once costs handshakes and 2 MiB of uncharged padding each time.
- A validator that got a bad share and did not review has no coin share, and nothing reports it.
- A client's block follower may continue with an ended set, as an observer did in KB851.
- A faulty validator may pad an old receipt's chain proof beyond the line limit of a receipts file, as in KB713.
- A `set-address` that a cut-off origin holds can undo a later `--move-validator` for an hour, as in KB860.
- An agent's record in a block that is committed but not executed may take effect after any length of halt.
- `verify --cold-store` checks no history or statement objects.
- A replaced governance key, or a removed validator's key, can be given again.
- A new batch name may be unpayable if every listed validator lacks old history, and `verify --unpaid` may miss a payment that 0.5.0 made under a retry's retry.

## Failures of one CI run at a load average of 240

- `valid_floods_are_limited_and_stall_nobody` found the chain behind, as in KB96.
- `reconfiguration_brings_every_change_into_force_under_load` reported P4: the retiring validator had shown slot 38 of its 40. The testbed ended a run without waiting for a retiring validator, which may explain it. It now waits for that validator's last slot, as long as it advances. With that seed, 16 runs each of 0.5.0 and of the new code passed at a lower load.
- In `a_stalled_key_generation_is_cancelled_and_its_keys_join_later`, one validator ended without a log line or a kernel message. Another process on the shared machine may have killed it; that is not shown.

## On the changed system

A second group of model testers ran the build with the overload fixes, and others then ran the fixes of their finds.

| Part | Finds | What held |
|---|---|---|
| Gateway | Ten, of which two paid twice (KB1064 to KB1073) | 7,320 families of racing forms under 65 faults; 7,133 payments beside gateways of 0.5.0 |
| Core and storage | KB1000, KB1001, KB1004 | 630,000 acknowledged transfers under 140 faults on 4, 7 and 19 validators; 121,000 recorded operations under 88 faults |
| Banks and the API's limits | Eight, of which one paid twice (KB1063, KB1012 to KB1015, KB1017, KB1074, KB1075) | 925 files under 69 faults; 177 partly paid files through the switch; nine kinds of flood, with a peak of 805 MiB |
| Operators and promises | KB1035, KB1100, KB1101 | 216,851 recorded operations under 191 faults; 50 faults at a change of the set or the version; 108 altered ceremony files |
| Sync and key generation | KB1102, KB1103 | 91 syncs with about 1,600 corrupted replies; false dealings, reviews and coin shares |
| Fixes of the gateway | Seven, of which four paid twice | 3,000 families under faults and clock steps |
| Their corrections | Six: one paid twice, and four were regressions | 3,600 families |
| The last corrections | One paid twice (KB1080), KB1083, KB1084 | 5,520 families; 14,332 payments under faults |
| Fixes of the core | KB1130, KB1131 | 50,737 accepted transfers in 19 fault schedules; 110 reads of cycles while members joined |
| Fixes of the operators' bugs | Five remainders | Four runs of random runbooks with 150 faults |
| Fixes of the client | Seven, of which four were regressions | 931 files under 75 faults |
| The 204 scripts of earlier testers | No regression. Three show open bugs (KB31, KB637, KB646), and three needed an adapted copy (KB39, KB600, KB692) | 198 pass unchanged |

The checker of the operators' tester reported twelve violations. Three came from a fault that replaced a cold store by another, and eight from its own harness.
One `pending` transfer never reached the chain. It was probably a resend at its deadline, but that run recorded no deadlines; a rerun with them was clean.

Three timeouts had no logs: two fresh starts, and one of 84 restarts at a configuration boundary. The restart did not recur in 891 runs, and an occupied port gives the same message.
The project's tests, which take ports in the testers' range, ran beside it. One of 6,642 further starts failed because a validator got SIGKILL from an unknown sender, on a machine whose process ids wrapped every 20 s.

**Every pass over the gateway's claims has found double payments:** 10, 18, 10, 7, 6 and 3 finds in six passes. Each needs a resend whose identifiers differ from its first form, which 0.5.0 always pays twice.

### Leads that nobody has run

- A hung or S3 cold store under the gateway's lookup of aliases, and an `indeterminate` answer to it.
- Corrupted or slow parts of the settlement totals in a state sync, costly manifests, and a dealer that cheats one slow reviewer.
- With a round trip of 2.2 s, two restarted validators were nine slots behind and reported `halted` at the end of KB70's script.
- `statement` does not notice a saved anchor that contradicts its proof; `verify` does.
- A seal of transfers that were requeued twice makes one batch for each member, and may exceed the limit on small offers (KB1000).
- `checker/tests/test_access.py` and `tests/gateway/test_example.py` probe an ephemeral port and bind it later. That race failed another test once.
- The Rust client's own API, systemd, a full index, and the watermark on S3.
