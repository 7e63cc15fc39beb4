# Contradictions in the promises of release 0.3.1

A model that did not write the code listed 30 points where the documents of 0.3.1 (9d3eda2) promised less than the requirements, contradicted each other, or excused a fault.
Another model compared each with the documents, the journal and parts of the code at 16edfc4. It ran nothing. "Open" names a [known issue](../docs/known-issues.md).

| Id | Contradiction | State |
|---|---|---|
| X1 | A halt only delays transfers, yet they expire in it | Document corrected: P5 and the runbook |
| X2 | A laggard finalizes every slot, yet a state sync skips some | Document corrected: P4. Product fixed for the paused restoration and early readiness: [KB141](bugs/kb141-restoration-and-scrub-rates.md), [KB36](bugs/kb36-successive-disk-replacements.md) |
| X3 | Old slots stay answerable, yet not after a restart in a halt | Document corrected. The behavior [is kept](leads-about-restarts.md) |
| X4 | Retention is bounded, yet the archive grows without an alert | Document corrected: F3. Product fixed for the alert: [KB30](bugs/kb30-monitoring-gaps.md) |
| X5 | A block every 250 ms, yet halts and clock errors break the schedule | Document corrected for halts and timestamps. Open for clocks: [KB21](bugs/kb21-clock-step-at-restart.md) |
| X6 | Promises are checked from outside, yet three only in other ways | Unchanged, and stated in the promises: F2 by a benchmark, Byzantine validators and a missing fsync by the simulator |
| X7 | Saved files verify offline, yet not after a set change | Product fixed: [KB12](bugs/kb12-saved-proofs-after-set-change.md), [KB59](bugs/kb59-remedy-replaced-no-receipt.md), [KB127](bugs/kb127-version-1-receipts-after-set-change.md). Document corrected. Open for one Python function: KB12. A writer that is killed or meets a halt also saves no anchors |
| X8 | Only proofs bind, yet two validators' statuses clear an id | Product fixed: [KB3](bugs/kb3-listed-validators-clear-an-id.md). It takes a proof or `f + 1` statuses |
| X9 | A repeat gets its slot at any age, yet slow history gives `indeterminate` | Product fixed for slow history: [KB84](bugs/kb84-hung-cold-store-lookups.md). Document corrected for unavailable history |
| X10 | Under 1 GiB, yet each faulty peer adds 14 MB | Product fixed: [KB20](bugs/kb20-memory-of-faulty-peers.md), [KB187](bugs/kb187-send-queues-of-faulty-peers.md), [KB271](bugs/kb271-unwritten-messages-on-a-hung-disk.md). Open for the kernel's buffers: [KB272](bugs/kb272-kernel-receive-buffers.md). The alert stays at 800 MB |
| X11 | No disk fault causes a second vote, yet an unseen rollback does | Product fixed for copied files. Document corrected: the runbook. Open for snapshots: [KB31](bugs/kb31-fork-by-an-ended-set.md), [KB104](bugs/kb104-rollback-in-a-halt.md) |
| X12 | A restart is always safe, yet not after a clock step or an override | Product fixed: [KB21](bugs/kb21-clock-step-at-restart.md), [KB23](bugs/kb23-unsafe-settings.md), [KB190](bugs/kb190-stale-override-and-a-late-peer.md). Open: KB21 after a common boot, [KB235](bugs/kb235-restart-revokes-an-override.md) just after an override |
| X13 | A rollback is just a restart, yet 0.2.0 gives wrong answers | Document corrected: Rollback. Open during a version switch: [KB295](bugs/kb295-rollback-during-a-switch.md) |
| X14 | A ready validator answers, yet not with a damaged index | Document corrected: the API's introduction |
| X15 | A pending transfer's copy is never refused, or only not for overload | Document corrected: the API now limits that to overload. The request's limits and the configuration's checks come first |
| X16 | A paused reader stays connected, yet limits close connections | Product fixed for HTTP/2: [KB86](bugs/kb86-paused-http2-reader.md). Document corrected for the limits |
| X17 | `--compare` works with a member's certificate, yet not with `--output` | Document corrected: Settlement lists three exceptions |
| X18 | The shortest deduplication window is 20 s, or 1 s | Document corrected: the format allows 1 s, and the commands create 20 s or more |
| X19 | `DelmoraHalted` is silent after a restart in a halt | Product fixed: [KB30](bugs/kb30-monitoring-gaps.md) |
| X20 | Accepted transfers expire while later ones are paid | Product fixed: [KB1](bugs/kb1-accepted-transfers-expire.md). One can still expire behind its member's own queue, as the promise states |
| X21 | Floods by `f` validators are outside the fault model | Product fixed: [KB2](bugs/kb2-floods-starve-banks.md), [KB200](bugs/kb200-frozen-suspects.md). Floods are now a promise. Their p99 target is a known miss |
| X22 | Backlogs clear, yet not on saturated CPUs | Open: [KB15](bugs/kb15-backlog-past-cpu-saturation.md), and [KB14](bugs/kb14-lookup-of-old-receipts.md) for slow disks |
| X23 | QUIC is offered as faster, yet collapses after a halt | Product fixed by its removal: [KB16](bugs/kb16-backlog-on-narrow-links.md) |
| X24 | Slow headers hold a Python call beyond its timeout | Product fixed: [KB19](bugs/kb19-slow-headers-hold-a-python-call.md), [KB93](bugs/kb93-one-validator-holds-a-client.md) |
| X25 | A definite answer is promised, yet a search of cold history times out | Product fixed: [KB18](bugs/kb18-lookups-that-never-finish.md), without a test on a real cold store. Its duration is among the README's limits |
| X26 | The upgrade from 0.2.0 has no pause, yet takes 12 hours of unreadiness | Open: [KB17](bugs/kb17-long-recheck.md) |
| X27 | Clients are isolated, yet strangers occupy the handshake thread | Product fixed: [KB22](bugs/kb22-invalid-lists-keys-and-handshakes.md). A flood from many addresses still gets a turn for each |
| X28 | The scrub precedes reads, yet is slower than the chain | Product fixed: [KB141](bugs/kb141-restoration-and-scrub-rates.md). Document corrected: it no longer claims to be first |
| X29 | `f` faults are tolerated, yet a new set starts without a margin | Open: [KB24](bugs/kb24-no-fault-margin.md) |
| X30 | No machine pays twice, yet a second one pays an edited row | Product partly fixed, and document corrected. Open: [KB6](bugs/kb6-edited-batch-on-another-machine.md) |

## Promises that are weaker than in 0.3.1

These are the differences in [docs/promises.md](../docs/promises.md).

| Promise | New exception | Is the stronger one shown to be impossible? |
|---|---|---|
| P4 | Skipped blocks get 503 until they are restored | No. It states the behavior of 0.3.1, a design choice |
| P5 | Transfers expire in a long halt | Not in general. It follows from deadlines, which 0.3.1 had too. Without them the index is permanent ([KB5](bugs/kb5-new-date-beyond-the-horizon.md)) |
| F3 | No reads after a start in a halt | [Argued](leads-about-restarts.md): the validator cannot distinguish its directory from a fork's |
| F3 | The archive and the id history grow for ever | It states the behavior of 0.3.1. Every old slot must stay answerable |
| Receipts | A repeat is `indeterminate` while history is unavailable | Not argued, but the slot is only in that history. Slow history is fixed ([KB84](bugs/kb84-hung-cold-store-lookups.md)) |
| Saved proofs | After a set change they need anchors | Yes: `f + 1` retired keys could otherwise forge outcomes ([KB12](bugs/kb12-saved-proofs-after-set-change.md), [KB13](bugs/kb13-retired-keys-prove-expiry.md)) |
| Accepted transfers | Any member's can expire behind its own queue. The exception for overloaded members is gone | Yes ([KB1](bugs/kb1-accepted-transfers-expire.md)) |
| Ended validator sets | Their quorum can sign the checkpoint of their last slot | It adds no trust, and a halt at a handover has no other proof ([KB100](bugs/kb100-no-receipts-in-a-halt-at-a-handover.md)) |
| Floods | Replays get one member's share and spare bytes, beyond an eighth of a block | Argued: the fixed limit lets one member cut the capacity ([KB67](bugs/kb67-conflicts-cut-capacity.md)) |
| Fault model | `delmora init` for a used key counts as Byzantine, and such a validator counts in every set that it belonged to | Argued for snapshots ([KB31](bugs/kb31-fork-by-an-ended-set.md)). Four partial detections were not built |

The memory promise was weakened twice after 0.3.1 for faulty peers, and restored each time. No other weakening is due to a bug that is now fixed.
