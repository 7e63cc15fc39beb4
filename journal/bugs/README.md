# Bugs

KB1 to KB97 were known in release 0.3.1. The later ones were found while those were fixed, and some were never released. The numbers after KB128 have gaps.
Each cost is the one that the bug's file records, which also has the conditions and says whether a figure is measured or calculated.

## Found in release 0.5.0

Each file has the cost. The older bugs here were reopened, and what remains of a bug is in the [known issues](../../docs/known-issues.md).

| Id | Bug | State |
|---|---|---|
| [KB6](kb6-edited-batch-on-another-machine.md) | An edited batch without ids was paid again from another machine | Partly fixed |
| [KB10](kb10-renewal-takes-a-later-payment.md) | A renewal took a separate later payment for itself | Partly fixed |
| [KB11](kb11-cut-amount-and-future-date.md) | A cut amount was paid, and libraries paid a post-dated transfer at once | Fixed |
| [KB12](kb12-saved-proofs-after-set-change.md) | Saved proofs stopped verifying after a change of the set | Partly fixed |
| [KB13](kb13-retired-keys-prove-expiry.md) | Retired keys proved `expired` for a paid transfer | Partly fixed |
| [KB21](kb21-clock-step-at-restart.md) | A restart bypassed the guard against a clock step | Open |
| [KB22](kb22-invalid-lists-keys-and-handshakes.md) | Invalid lists, readable keys and the handshake thread | Fixed |
| [KB24](kb24-no-fault-margin.md) | A change takes effect with no fault margin | Partly fixed |
| [KB31](kb31-fork-by-an-ended-set.md) | A quorum of an ended set forks the chain | Partly fixed |
| [KB42](kb42-shifted-csv-columns.md) | An unquoted delimiter shifted a row's values | Partly fixed |
| [KB43](kb43-lagging-validators-hide-the-tip.md) | Three lagging validators hid the healthy one | Partly fixed |
| [KB44](kb44-rewritten-references.md) | A rewritten reference was paid again | Partly fixed |
| [KB45](kb45-reused-id-with-other-content.md) | A reused id with other content did not stop its file | Partly fixed |
| [KB72](kb72-pending-memory.md) | Pending transfers took ten times their budget, and each restart added a copy | Fixed |
| [KB116](kb116-history-of-another-chain.md) | The index adopted the history of an abandoned chain | Partly fixed |
| [KB232](kb232-void-receipt-hides-the-valid-one.md) | A void receipt hid the valid one | Partly fixed |
| [KB235](kb235-restart-revokes-an-override.md) | An outage just after an override revokes it | Fixed |
| [KB288](kb288-unreadable-object-counts-as-stored.md) | An unreadable evicted object counted as stored | Partly fixed |
| [KB330](kb330-unreadable-local-segment.md) | An unreadable local segment counted as stored | Partly fixed |
| [KB380](kb380-revoked-key-is-restored.md) | A change gave a member a revoked key | Fixed |
| [KB405](kb405-post-dated-uuid-across-the-switch.md) | A post-dated UUIDv7 of version 3 is paid again before its member migrates | Partly fixed |
| [KB450](kb450-flood-of-repeats-starves-an-origin.md) | A flood of repeats can keep a bank waiting over 10 s | Partly fixed |
| [KB490](kb490-burst-after-an-outbound-cut.md) | A burst of replies after an outbound cut | Fixed |
| [KB501](kb501-init-after-a-boot.md) | `init` accepted a key that had signed before a boot | Partly fixed |
| [KB503](kb503-snapshot-from-a-rollback-to-0-4-0.md) | A snapshot from the moment of a rollback to 0.4.0 matched the runtime record | Fixed |
| [KB506](kb506-redated-resend.md) | With dated ids, a re-dated resend was paid again | Partly fixed |
| [KB507](kb507-return-paid-twice.md) | One payment could be returned twice, or for more | Partly fixed |
| [KB508](kb508-two-identifiers.md) | One payment was paid under its UETR and under its `TxId` | Partly fixed |
| [KB515](kb515-cancellation-misses-a-dated-id.md) | `cancel` printed `cancelled` for a reference that was paid under its dated id | Partly fixed |
| [KB516](kb516-comparison-misses-gateway-ids.md) | `reconcile --compare` called a gateway's paid row `missing` | Fixed |
| [KB523](kb523-daemon-threads-at-exit.md) | A daemon thread inside a call at exit could abort the process | Fixed |
| [KB524](kb524-state-exceeds-a-message.md) | A state with many members and cycles exceeded a peer message | Fixed |
| [KB526](kb526-token-that-returns.md) | A token that returned was not found, and Python had no timeout | Fixed |
| [KB527](kb527-absence-ignores-the-timeout.md) | In a halt, a submission that needs an absence ignored `timeout_ms` | Fixed |
| [KB529](kb529-no-revocation-lists.md) | A hub's stolen certificate could not be revoked | Fixed |
| [KB536](kb536-main-job-degrades.md) | The main job degrades after 20 s | Open |
| [KB537](kb537-region-outage-at-the-peak.md) | When a region fails at the peak, transfers wait up to 5.9 s against 2 | Open |
| [KB538 and KB537](kb538-credit-behind-the-schedule.md) | Slow recovery at the peak | Partly fixed |
| [KB539](kb539-one-assertion-for-each-bank.md) | Thousands of small banks queue for the proofs of their expiries | Partly fixed |
| [KB542](kb542-offers-from-before-a-penalty.md) | Offers from before a penalty can wait 64 slots | Fixed |
| [KB544](kb544-observer-and-its-source.md) | A distant or faulty source held an observer back | Partly fixed |
| [KB553](kb553-valid-xml-refused.md) | The gateway refused some valid XML | Partly fixed |
| [KB558](kb558-interrupted-follower.md) | An interrupted Python follower lost a block | Fixed |
| [KB580 and KB585](kb580-failover-misses-its-first-limits.md) | The failover misses its tests' first limits | Open |
| [KB583](kb583-authorities-with-one-name.md) | Three authorities with one name can lock out a valid client | Open |
| [KB600](kb600-rollback-before-the-switch.md) | A rollback just before version 4 forked the chain hash | Partly fixed |
| [KB601](kb601-init-on-a-volume-with-lost-found.md) | `init` skipped its guard if the volume had `lost+found` | Fixed |
| [KB602](kb602-runtime-record-at-another-path.md) | The runtime record was ignored at another path | Fixed |
| [KB603 and KB554](kb603-revocation-undone-in-one-change.md) | One change revoked a stolen key and kept it valid | Fixed |
| [KB604](kb604-status-of-release-0-4-0.md) | `delmora status` called an unready validator of 0.4.0 `ready` | Fixed |
| [KB605](kb605-readable-ceremony-key.md) | The ceremony accepted a key file that every user can read | Fixed |
| [KB606](kb606-corrected-clock-after-a-restart.md) | A corrected clock stayed rejected after a restart | Fixed |
| [KB607](kb607-state-sync-discards-the-permanent-log.md) | A state sync on a slow disk deleted the intact permanent log | Fixed |
| [KB608](kb608-unmounted-store-and-deleted-record.md) | Eviction into an unmounted directory, and a deleted runtime record | Fixed |
| [KB609](kb609-status-after-pauses-and-restarts.md) | Wrong states after a pause or a restart, and three faults of the status page | Fixed |
| [KB610](kb610-two-chains-of-retry-ids.md) | A refused renewal had two chains of retry ids | Fixed |
| [KB611, KB613, KB10, KB509, KB510](kb611-dates-guessed-from-deadlines.md) | Dates were guessed from deadlines | Fixed |
| [KB612, KB718, KB514](kb612-unproved-unknown-makes-a-status-final.md) | An unproved `unknown` made a paid row finally unpaid | Partly fixed: KB514 |
| [KB614](kb614-cancelled-row-blocks-a-batch.md) | A cancelled row made a `--batch-id` file unpayable | Fixed |
| [KB615](kb615-statement-over-a-slow-link.md) | A large statement failed over a working link of 10 Mbit/s | Fixed |
| [KB616 and KB621](kb616-frozen-validator-holds-a-lookup.md) | A frozen validator held a large lookup for 12 s | Fixed |
| [KB617](kb617-trusted-configuration-refuses-files.md) | With `trusted_configuration`, `verify` called valid files altered | Fixed |
| [KB619](kb619-offline-comparison-lacks-a-member.md) | An offline comparison refused members that joined after the genesis | Fixed |
| [KB620, KB867](kb620-exit-status-1-without-a-verdict.md) | Exit status 1 for an outage or an interruption | Fixed |
| [KB630](kb630-dated-payment-without-marker.md) | A member over its quota paid without the date's marker | Fixed |
| [KB631, KB719](kb631-outdated-directory.md) | A moved BIC was paid to its former member | Fixed |
| [KB632](kb632-feed-stops-at-an-idle-range.md) | The feed stopped at a long range without entries | Fixed |
| [KB633](kb633-status-request-rejects-paid-payment.md) | A pacs.028 got `RJCT DT01` for a paid payment | Fixed |
| [KB634](kb634-details-that-expand.md) | Another member's details aborted the creditor's gateway | Fixed |
| [KB635, KB511](kb635-equal-resend-rejected.md) | A paid transaction got `RJCT` when it was resent in another form | Fixed |
| [KB636](kb636-future-date-paid-after-rejection.md) | A future-dated payment that got `RJCT` was paid later | Fixed |
| [KB637, in the commands](kb637-digests-in-transfer-files.md) | A digest that reads as a UUIDv7 left its file open for ever | Partly fixed |
| [KB637, the gateway](kb637-gateway-hexadecimal-reference.md) | One in 64 references of 32 hexadecimal digits was never paid | Partly fixed |
| [KB638](kb638-replaced-encryption-key.md) | A replaced encryption key stayed in use | Fixed |
| [KB639](kb639-dated-reference-not-normalized.md) | With dated ids, `0001` and `1` were two payments | Partly fixed |
| [KB640](kb640-header-copied-for-each-transaction.md) | Each transaction copied and searched its message's header | Fixed |
| [KB640](kb640-limits-of-a-request.md) | The limits on what one request takes | Fixed |
| [KB641](kb641-reports-name-a-wrong-payer.md) | A camt report named a wrong payer, or was invalid | Fixed |
| [KB642, KB517](kb642-status-request-ignores-values.md) | A pacs.028 about another payment got `ACSC` | Fixed |
| [KB643](kb643-statement-differs-from-position.md) | A camt.053 closed with another position than the certified one | Fixed |
| [KB644](kb644-large-position.md) | A huge position aborted the gateway | Fixed |
| [KB645](kb645-supplementary-data.md) | Accepted `SplmtryData` arrived broken | Fixed |
| [KB646](kb646-valid-messages-refused.md) | Valid messages within the stated limits were refused | Partly fixed |
| [KB647](kb647-ready-gateway-cannot-pay.md) | A gateway that could pay nothing was ready | Fixed |
| [KB650](kb650-crash-at-exit-after-a-token.md) | A command that used a token crashed at its exit | Fixed |
| [KB651](kb651-repeated-wrong-pin.md) | Restarts and new key objects repeated a wrong PIN | Fixed |
| [KB652](kb652-hung-signatures.md) | Hung signatures stopped a ready gateway and its exit | Fixed |
| [KB653](kb653-feed-stays-on-a-lagging-observer.md) | The feed stayed on a lagging observer | Fixed |
| [KB654](kb654-fork-with-a-token.md) | A forked child hung on the token | Fixed |
| [KB655](kb655-session-limit.md) | A token's session limit failed half of a file | Fixed |
| [KB656](kb656-reports-lose-remittance.md) | Reports dropped the structured reference, and the feed merged lines | Fixed |
| [KB657](kb657-iso-envelope.md) | ISO's own envelope was refused | Fixed |
| [KB658](kb658-cancelled-requests-close-a-connection.md) | Cancelled requests closed a hub's HTTP/2 connection | Fixed |
| [KB659](kb659-device-error-as-wrong-label.md) | A device error was reported as a wrong label | Fixed |
| [KB670](kb670-coverage-starves-absences.md) | One member's coverage requests denied the others their proofs of expiry | Fixed |
| [KB671, KB673 and KB480](kb671-new-key-resend-is-dropped.md) | A pending transfer did not know its key | Partly fixed: KB480 |
| [KB672](kb672-damaged-cycle-is-never-repaired.md) | One wrong bit left a settled cycle unreadable | Fixed |
| [KB674](kb674-clock-step-strands-a-transfer.md) | One step of a clock left a transfer pending until it expired | Fixed |
| [KB675](kb675-halt-without-an-impairment.md) | A halt by hung disks sent no impairment | Fixed |
| [KB676](kb676-full-window-refuses-an-expired-id.md) | A full window refused a dated id whose range had ended | Fixed |
| [KB680](kb680-shared-validators-collapse.md) | After a halt, validators that many small banks share stop serving them | Fixed |
| [KB680 and KB682, the validator's side](kb682-shared-validators.md) | Shared validators stayed saturated | Partly fixed |
| [KB681](kb681-distant-block-follower.md) | A block follower in another region fell behind at the peak | Fixed |
| [KB682](kb682-overload-delays-shared-banks.md) | An overload by large banks delays small banks on shared validators by over 30 s | Partly fixed |
| [KB682, the core's part](kb682-requests-for-queued-batches.md) | Requests for queued batches | Fixed |
| [KB683](kb683-lookups-wait-for-a-slow-validator.md) | Lookups waited for a slow validator | Fixed |
| [KB690](kb690-old-cycle-reads.md) | One member's reads of an old cycle took gigabytes | Fixed |
| [KB691](kb691-member-list-of-every-configuration.md) | A start kept the member list of every past configuration | Fixed |
| [KB692](kb692-first-caps-can-be-guessed.md) | A member recovers the caps that precede the network's first transfers | Partly fixed |
| [KB693](kb693-cancelled-attestation-requests.md) | Cancelled coverage requests denied all members their proofs of expiry | Fixed |
| [KB694](kb694-newest-connection-is-closed.md) | At the limits of connections and handshakes, the newest was closed | Fixed |
| [KB695](kb695-settlement-state-memory.md) | The settlement state was in no memory budget | Partly fixed |
| [KB696](kb696-statements-read-whole-states.md) | A long statement decoded the whole state for every 16 s of its range | Fixed |
| [KB697](kb697-two-keys-multiply-verification.md) | Both keys of a rotation cost five times the CPU | Fixed |
| [KB700](kb700-unbounded-relay-queue.md) | One faulty validator grew a relay's memory without bound | Fixed |
| [KB701](kb701-inflated-snapshot.md) | A state reply of 913 kB made a syncing validator allocate 6 GB | Fixed |
| [KB702](kb702-certificate-below-the-quorum.md) | State sync stored a certificate below the quorum | Fixed |
| [KB703](kb703-replayed-record.md) | A replayed record got its honest origin penalized | Fixed |
| [KB710](kb710-false-configuration-proof.md) | One false configuration proof halted the chain, and hung every client | Fixed |
| [KB711](kb711-one-receipt-per-request.md) | A faulty validator holds a file by finalizing one transfer of each request | Fixed |
| [KB712, KB721](kb712-unproved-answer-prevents-a-submission.md) | One validator prevented retries, renewals, cancellations and named files | Fixed |
| [KB713](kb713-padded-configuration-proof.md) | A padded configuration proof made a receipts file unverifiable | Fixed |
| [KB714](kb714-invented-statement-entries.md) | Invented statement entries outlasted the timeout | Fixed |
| [KB715](kb715-paced-stream.md) | A faulty validator paced a stream of history | Fixed |
| [KB716, KB865](kb716-settled-cycle-shown-as-closed.md) | `positions` called a settled cycle unsettled | Fixed |
| [KB717](kb717-swapped-start-proof.md) | A faulty validator made a saved statement `INCOMPLETE` | Fixed |
| [KB720](kb720-long-refusals.md) | One refusal of 1 MB took up to 2.9 GB of a client | Fixed |
| [KB800](kb800-handshake-eviction.md) | Handshakes from many addresses displaced a peer's first | Fixed |
| [KB801](kb801-proofs-copied-before-the-budget.md) | Each request for proofs was answered before its budget was checked | Fixed |
| [KB810](kb810-start-without-the-cold-store.md) | A start without `[cold_store]` counted the evicted slots as stored | Fixed |
| [KB830](kb830-number-id-of-another-member.md) | `DLMR:7` could name another member than 7 | Fixed |
| [KB831 to KB838](kb831-claims-join-distinct-payments.md) | Faults of the first claims | Partly fixed: KB835 |
| [KB835](kb835-partial-returns.md) | Only about 25 partial returns of one payment were paid at once | Fixed |
| [KB836](kb836-unused-id-of-a-resend.md) | The permanent id of a recognized resend stays unused | Fixed |
| [KB840](kb840-namespace-that-is-no-uri.md) | A delivered namespace can be no URI | Fixed |
| [KB850](kb850-cached-proof-vouches-for-forged-accounts.md) | A cached slot proof vouched for forged accounts | Fixed |
| [KB851](kb851-observer-verifies-with-an-ended-set.md) | An observer verified blocks with a set that its own chain had ended | Fixed |
| [KB852](kb852-records-message-expands.md) | One `Records` message took 170 times its size in memory | Fixed |
| [KB853](kb853-sync-reply-expands-in-an-observer.md) | One sync reply took gigabytes of an observer | Fixed |
| [KB860](kb860-delayed-reviews.md) | Delayed reviews handed the chain to validators that had stopped | Partly fixed |
| [KB861](kb861-held-switch.md) | A switch that an origin had held was executed after a rollback | Partly fixed |
| [KB862](kb862-feed-hides-details-while-validators-lag.md) | The feed delivered a readable payment without its details | Fixed |
| [KB863, KB864](kb863-long-statements-of-version-3.md) | A statement over `max_history_transfer_count` stopped a large bank | Fixed |
| [KB866](kb866-verify-compares-only-blocks.md) | `verify` compared no statement or positions with the other paths | Fixed |
| [KB868](kb868-uncounted-currencies.md) | `positions` dropped its note on uncounted currencies once caps were enforced | Fixed |
| [KB869](kb869-half-applied-change.md) | `submit` denied any effect of a change whose validator set was cancelled | Fixed |
| [KB870](kb870-substituted-settlement-agent.md) | The ceremony's final check missed a substituted settlement agent | Fixed |
| [KB890](kb890-commented-out-row.md) | A row that was commented out was paid again | Fixed |
| [KB891](kb891-observer-lacks-votes-in-a-halt.md) | An observer that restarted in a halt left the last payments `indeterminate` | Fixed |
| [KB900](kb900-large-file-at-a-faulty-validator.md) | A faulty validator more than doubles the time of a file of several windows | Open |
| [KB910](kb910-unread-probes-fill-the-reserve.md) | Three clients that read no responses locked the others out | Fixed |
| [KB920](kb920-pools-behind-a-stalled-slot.md) | Certified blocks behind a stalled slot filled the pools | Fixed |
| [KB921](kb921-suspects-beside-crashes.md) | A short delay beside crashes causes coin views for minutes | Fixed |
| [KB930](kb930-flood-on-a-slow-link.md) | Invented entries that fill a slow link delay a statement | Partly fixed |
| [KB931](kb931-lookup-waits-for-a-further-validator.md) | A lookup of unused ids waits for a faulty further validator | Partly fixed |
| [KB932](kb932-one-slow-bulk-connection.md) | A distant observer fell behind in spite of its six connections | Fix unconfirmed |
| [KB940 to KB942](kb940-claims-deadlock.md) | Two forms of one payment cancelled each other | Fixed |
| [KB943 to KB945](kb943-forms-that-leave-no-trace.md) | A form left no trace for the next one | Fixed |
| [KB946](kb946-resends-outlast-their-requests.md) | After a halt, resends kept every answer `PDNG` | Fixed |
| [KB947](kb947-rejected-form-is-confirmed.md) | A rejected form could get `ACSC` after its correction | Fixed |
| [KB948 and KB949](kb948-faults-of-the-ordered-claims.md) | Further faults of the claims | Fixed |
| [KB950](kb950-slow-fsyncs-on-one-disk.md) | 100 validators on one disk do not recover from 10 s of slow fsyncs | Fixed |
| [KB951](kb951-one-bank-waits-for-its-region.md) | One small bank waited until its frozen region returned | Partly fixed |
| [KB460](kb460-budgets-with-large-blocks.md) | The memory budgets exceed 4 GiB with blocks of 32 MB | Open |
| [KB564](kb564-restoration-waits-for-evictions.md) | A paused restoration waited for the interval of evictions | Fixed |
| [KB566](kb566-scrub-recreates-an-evicted-segment.md) | No test forced the race of the scrub with a segment's last commit | Fixed |
| [KB1000](kb1000-flood-of-tiny-offers.md) | Tiny offers slowed a chain with large blocks for minutes | Fixed |
| [KB1001](kb1001-quadratic-index-of-copies.md) | Tiny batches of replays halted the chain for 10 s at a time | Fixed |
| [KB1002](kb1002-resends-at-each-reconnection.md) | Each reconnection made every origin resend its late batches | Partly fixed |
| [KB1003](kb1003-missing-coin-share.md) | A validator without a coin share did not report it | Fixed |
| [KB1004](kb1004-restored-transfer-of-a-later-key.md) | A restart recorded the wrong key for a pending transfer | Fixed |
| [KB1005](kb1005-resends-from-an-isolated-validator.md) | A small bank left an isolated validator late | Fixed |
| [KB1006](kb1006-checker-lacked-the-rule-of-the-switch.md) | The simulator's check of coin shares lacked rule G9 | Fixed |
| [KB1010](kb1010-stream-continues-with-an-ended-set.md) | A client's stream continued with an ended set | Fixed |
| [KB1011](kb1011-padded-slot-proof.md) | A validator could pad a receipt's proof with later slots | Fixed |
| [KB1012](kb1012-one-false-decline-ends-valid-rows.md) | One validator's false decline became the status of valid rows | Fixed |
| [KB1013](kb1013-responses-exhaust-a-client.md) | One validator's responses took gigabytes of a client | Fixed |
| [KB1014](kb1014-observers-deny-a-statement.md) | Lagging observers made a statement fail with "not a member" | Fixed |
| [KB1015](kb1015-slow-validator-holds-a-time-search.md) | A slow validator held each step of a search for a time | Fixed |
| [KB1016](kb1016-report-omits-refused-transfers.md) | The testbed's latest proved result omitted refused transfers | Fixed |
| [KB1017](kb1017-repeated-lookup-displaces-absences.md) | A repeated lookup made other clients' proofs of expiry fail | Fixed |
| [KB1018](kb1018-reads-fail-in-a-long-halt.md) | In some halts, anchored statements and positions were unreadable after a minute | Partly fixed |
| [KB1030](kb1030-revoked-key-of-a-validator.md) | A replaced governance key, or a removed validator's key, could be given again | Partly fixed |
| [KB1031](kb1031-held-address-undoes-a-move.md) | An address that a cut-off origin held undid a later move | Partly fixed |
| [KB1032](kb1032-earlier-record-replaces-a-cap.md) | An unconfirmed record replaced a cap that `set-cap` had confirmed later | Fixed |
| [KB1033](kb1033-reconnections-without-a-limit.md) | A faulty peer's reconnections had no limit | Fixed |
| [KB1034](kb1034-verify-omits-cold-indexes.md) | `verify --cold-store` checked no history or statement objects | Fixed |
| [KB1035](kb1035-restart-pays-a-refused-transfer.md) | A restart paid transfers that a block had refused for their quota | Partly fixed |
| [KB1060](kb1060-retry-of-a-retry-is-unpaid.md) | `verify --unpaid` missed a payment under a retry's retry | Fixed |
| [KB1061 and KB1062](kb1061-new-name-needs-old-history.md) | A new `--batch-id` could not be paid | Fixed |
| [KB1063, KB1074, KB1075](kb1063-guards-miss-a-payment.md) | The guards of a file missed a payment | Fixed |
| [KB1064, KB1067, KB1077, KB1078](kb1064-forms-and-their-aliases.md) | A form's own id hid its payment | Partly fixed: KB1064, KB1081 |
| [KB1065 and KB1076](kb1065-crowded-references.md) | Two forms of one reference did not meet | Fixed |
| [KB1066 and KB1068](kb1066-rejected-form-after-an-epoch.md) | A rejected form got `ACSC` once the epochs had advanced | Partly fixed: KB1066 |
| [KB1069, KB1071, KB1079](kb1069-status-request-rejects-a-paid-payment.md) | `RJCT` for a paid payment | Partly fixed: KB1079 |
| [KB1070, KB1072, KB1073](kb1070-many-returns.md) | Many returns took gigabytes or minutes | Partly fixed: KB1072 |
| [KB1082](kb1082-unpaid-row-is-different.md) | `reconcile --compare` called an unpaid row `different` | Fixed |
| [KB1083](kb1083-payments-wait-for-a-synchronization.md) | A frozen validator stopped a gateway's payments for 2 s once a minute | Fixed |
| [KB1084](kb1084-dated-return-changes-its-status.md) | The final status of a dated return can change | Open |
| [KB1100](kb1100-floor-of-an-abandoned-chain.md) | A floor of an abandoned chain silenced a validator | Fixed |
| [KB1101](kb1101-revocation-lists-ordered-by-time.md) | A revocation list with an earlier time revoked nothing | Fixed |
| [KB1102](kb1102-sync-reply-of-empty-columns.md) | A sync reply of empty columns took 22 times its size | Fixed |
| [KB1103](kb1103-offers-scan-a-long-queue.md) | One repeated offer kept a halted chain halted | Fixed |
| [KB1110](kb1110-verify-claims-an-absent-log.md) | `verify` said that it had checked a permanent log without files | Fixed |
| [KB1111](kb1111-small-step-after-rolling-reboots.md) | Rolling reboots admit a step of all clocks of up to 10 s | Open |
| [KB1112](kb1112-lost-history-found-one-by-one.md) | The history objects of a lost cold store were found one by one | Fixed |
| [KB1113](kb1113-one-way-cut-beside-crashes.md) | A one-way cut beside `f` crashes halts the chain | Open |
| [KB1130](kb1130-replays-of-many-members.md) | Replays with one transfer of each of many banks halted the chain | Fixed |
| [KB1131](kb1131-old-failure-after-a-return.md) | Coin views begin when a missing validator returns | Fixed |
| [KB1140](kb1140-power-loss-in-the-first-slot.md) | A power loss of all in a chain's first slot needs `resume` | Open |

## Open and partly fixed before that release

These are also [known issues](../../docs/known-issues.md), which give each trigger, workaround and test.

| Id | Bug | State | Cost | Tried |
|---|---|---|---|---|
| [KB14](kb14-lookup-of-old-receipts.md) | Slow disks: lookups fail, backlogs clear late | Partly fixed | 4 MiB of cache | Lookups are fixed. A longer wait for the previous proposal cleared no backlog, nor did [more credit](../mempool.md) |
| [KB15](kb15-backlog-past-cpu-saturation.md) | Goodput collapses past CPU saturation | Partly fixed | 6 to 9% of the goodput | Windows, and a [credit that follows the CPU](../mempool.md). Small banks still wait over 3 s |
| [KB27](kb27-leaders-that-control-delays.md) | Byzantine leaders that control delays | Partly fixed | Coin views begin after `n` slow blocks instead of `2n` | Censorship is halved. The rest has an argument that no fix exists |
| [KB413](kb413-collapse-beyond-the-ceiling.md) | Goodput falls beyond about 400,000 transfers a second | Partly fixed | 400 MiB more memory with 32 MB blocks | Eight causes, each of which made a resend or a backlog expensive. The largest bank's backlog can still clear slowly |
| [KB441](kb441-slow-third-at-the-peak.md) | Goodput falls while a third of the validators are slow | Partly fixed | Up to one more block in flight | Slow validators no longer relay or request what they have queued. Over `f` of them still set the chain's speed |
| [KB410](kb410-slot-whose-leaders-all-attack.md) | A slot whose leaders all attack misses the latency target | Partly fixed | None recorded | Suspects are timed out in the last leader view and in sampled views. A first failure still costs a deadline |
| [KB470](kb470-expired-backlog-starves-new-transfers.md) | After a halt, the proofs of expired transfers starve new ones | Partly fixed | An expired transfer can wait 20 s for a prover | Limits on waiting proofs, a longer timeout and a backoff. Recovery still takes 8 to 18 s |
| [KB451](kb451-change-of-400-validators.md) | 400 validators become slow under faults in a change of the set | Open | | Routing around overloaded validators gained nothing |
| [KB460](../memory.md#the-budgets-with-blocks-of-32-mb) | The memory budgets exceed 4 GiB with blocks of 32 MB | Partly fixed | None measured | Smaller download windows and commit buffers saved 336 of 1,332 MiB |

## Closed

† marks a file that records a remaining limit. "See" names the known issue that remains of a bug, or that its fix caused.

| Id | Bug | State | Cost |
|---|---|---|---|
| [KB1](kb1-accepted-transfers-expire.md) | Accepted transfers expired | Fixed | With KB72, a halt under attack clears in 14.0 s instead of 12.2 |
| [KB2](kb2-floods-starve-banks.md) | Floods starved honest banks | Fixed † | Small banks' p99 in `saturation` is 7.2 s instead of 4.0; new known misses; more resubmissions |
| [KB3](kb3-listed-validators-clear-an-id.md) | Two validators' statuses cleared an id | Fixed | With at most `f` listed, 200,000 rows take 22.2 s instead of 14.5 |
| [KB4](kb4-plain-submission-pays-a-new-date.md) | Libraries pay an id again under a new date | Fixed in version 4; see KB405 | [That of version 4](../version-4-cost.md) |
| [KB5](kb5-new-date-beyond-the-horizon.md) | A new date beyond the horizon pays again | Fixed in version 4 | That of KB4; a recurring reference needs its period |
| [KB7](kb7-repeat-without-id.md) | A repeat without `--id` paid twice | Fixed | `--config` needs `--id` |
| [KB8](kb8-stale-parameters.md) | Stale parameters gave two deadlines | Fixed | `compute_expiry_ms` returns a `Result` |
| [KB9](kb9-unpaid-with-later-date.md) | Another date proved a paid row unpaid | Fixed | `not_paid` needs the whole statement and a network |
| [KB16](kb16-backlog-on-narrow-links.md) | A backlog did not clear on narrow links | Fixed | QUIC is removed, whose p99 at 1% loss was 566 ms against 623; repeats up to 4 s later |
| [KB17](kb17-long-recheck.md) | A recheck of 12 hours after 0.2.0 | Gone with the recheck | Such an index is rebuilt |
| [KB18](kb18-lookups-that-never-finish.md) | Slow lookups never finished | Fixed † | None recorded |
| [KB19](kb19-slow-headers-hold-a-python-call.md) | Slow headers held a Python call | Fixed | A response below 100 kB/s can fail |
| [KB20](kb20-memory-of-faulty-peers.md) | Faulty peers added memory | Fixed | One thread; temporary files |
| [KB23](kb23-unsafe-settings.md) | Three operator mistakes | Fixed † | A duplicate key costs 30 s and a floor; a resumption needs a new key |
| [KB25](kb25-held-transfers-unknown.md) | Held transfers were `unknown` | Fixed | A request during a state sync waits for a block |
| [KB26](kb26-stale-index.md) | A stale index gives wrong outcomes | Fixed | An unchecked index is rebuilt |
| [KB28](kb28-faults-of-protocol-version-2.md) | Faults of protocol version 2 | Gone with version 2 | None |
| [KB29](kb29-testbed-reports.md) | The testbed reported P6 and P4 | No product bug found | None recorded |
| [KB30](kb30-forbidden-submission.md) | A 403 gave `Indeterminate` | Fixed | None recorded |
| [KB30](kb30-monitoring-gaps.md) | Missing alerts | Fixed | One `statvfs` every 10 s |
| [KB32](kb32-empty-quorum-forks.md) | Empty directories forked the chain | Fixed | With over `2f` lost disks, no answers until an override |
| [KB33](kb33-transient-read-errors.md) | A read error destroyed data | Fixed | A bad sector is repaired 60 s later; a longer outage can need an operator |
| [KB34](kb34-adopted-lost-tables.md) | A paid transfer was proved `expired` | Fixed | An index that lost a table is rechecked, and can be unready meanwhile |
| [KB35](kb35-retired-too-early.md) | `retired` came too early | Fixed | A retirement waits 1.5 to 4 hours for each day of a fully loaded chain |
| [KB36](kb36-successive-disk-replacements.md) | Successive disk replacements lost blocks | Fixed | A restoring validator is unready while `f` others are down or restoring |
| [KB37](kb37-abort-at-every-start.md) | An abort at every start | Fixed | One more copy of the pending transfers in the WAL for each start |
| [KB38](kb38-backlog-outlives-quota.md) | One member grew the memory and the WAL | Fixed | One pass over the pending transfers for each block |
| [KB39](kb39-set-below-its-floors.md) | A set took over below its floors | Fixed | Such a change waits up to 32 s |
| [KB40](kb40-unpaid-row-is-confirmed.md) | An unpaid row was confirmed | Fixed | A changed expiry no longer confirms a row; one more result type |
| [KB41](kb41-status-id-confirms-another-date.md) | `status --id` confirmed another date | Fixed | None |
| [KB46](kb46-second-renewal-with-reuse-ids.md) | A second renewal paid again | Fixed | With `--reuse-ids`, a probe for each window |
| [KB47](kb47-pending-renewal-is-expired.md) | A row with a pending renewal is `expired` | Fixed in version 4 | `expired` is open until a cancellation |
| [KB48](kb48-forged-period-and-fields.md) | `verify` accepted forged fields | Fixed | An export takes 6.3 s in a debug build, against 3.8 s in 0.3.1 |
| [KB49](kb49-unpaid-with-creditor-statement.md) | The creditor's statement proved non-payment | Fixed | `--genesis` needs `--member` |
| [KB50](kb50-three-decimal-amount.md) | JOD `1.250` was misread | Fixed | Such a file needs `--decimal-separator` |
| [KB51](kb51-local-failure-exits-with-1.md) | A full volume gave exit status 1 | Fixed | Mistyped paths give 3 |
| [KB52](kb52-ignored-options.md) | Options were ignored | Fixed | Jobs that pass them fail |
| [KB53](kb53-concurrent-exports.md) | Concurrent exports destroyed one | Fixed | Empty files are kept as backups too |
| [KB54](kb54-sigint-is-lost.md) | SIGINT was lost | Fixed | Other commands end by its default action while they fetch the configuration |
| [KB55](kb55-lookup-names-another-payment.md) | A lookup named another payment | Fixed | One more history query for a reused id |
| [KB56](kb56-post-dated-uuid-is-unknown.md) | A post-dated UUIDv7 was `unknown` | Fixed | An unused one without an expiry is `indeterminate` |
| [KB57](kb57-aborted-stream-in-http-1-0.md) | An aborted HTTP/1.0 stream looked complete | Fixed | Proxies need HTTP/1.1 |
| [KB58](kb58-statement-limit-after-smaller-blocks.md) | Smaller blocks broke old statements | Fixed | A reader's memory bound never falls |
| [KB59](kb59-remedy-replaced-no-receipt.md) | The remedy for old receipts did nothing | Fixed | None recorded |
| [KB60](kb60-later-configuration-header.md) | A variant proof broke saved files | Fixed | None |
| [KB61](kb61-python-accepts-more-than-rust.md) | Python accepted more than Rust | Fixed † | Two more proofs for each statement stream; a malformed state file must be deleted |
| [KB62](kb62-python-response-headers.md) | A header raised `ValueError` | Fixed | None |
| [KB63](kb63-revocation-fails-open.md) | Revocation failed open | Fixed | Missing ancestors can prevent a start; an older list needs a restart |
| [KB64](kb64-stale-approval-text.md) | `approve` printed false values | Fixed | No present values offline; another hash than in 0.3.1; a wait of one slot |
| [KB65](kb65-ceremony-downgrade.md) | The ceremony could be downgraded | Fixed | An unconfirmed ceremony of 0.2.0 starts again |
| [KB66](kb66-rejection-reasons.md) | Reasons and heads were uncharged | Fixed | Large heads get 429 sooner |
| [KB67](kb67-conflicts-cut-capacity.md) | Conflicts cut the capacity | Fixed | Under `replayer`, 34% of transfers are repeats instead of 5% |
| [KB68](kb68-host-suspension.md) | A suspension halted the chain | Fixed † | `f` Byzantine validators and one booting host can end the hold of a clock step |
| [KB69](kb69-silent-link-never-replaced.md) | A silent link was never replaced | Fixed | 40 packets a second; a peer that freezes for 18 s is disconnected |
| [KB70](kb70-fixed-link-timeouts.md) | No link over a round trip of 2 s | Fixed † | One descriptor for each unreachable peer; KB115 |
| [KB71](kb71-second-clock-step.md) | A second clock step passed the guard | Fixed | A clock that keeps jumping is not accepted |
| [KB73](kb73-expired-backlog-fills-blocks.md) | Expired transfers filled blocks | Fixed | None |
| [KB74](kb74-resubmitted-repeat-stays-pending.md) | A repeat stayed `pending` | Fixed | 2 MiB; a submission can wait for a block's publication |
| [KB75](kb75-early-transfers.md) | A fast clock admitted early transfers | Fixed | None |
| [KB76](kb76-no-chain-proof-while-behind.md) | A laggard served no chain proof | Fixed | 300 kB |
| [KB77](kb77-no-state-sync-in-a-halt.md) | No state sync in a halt | Fixed | 3 s, and a replay of up to `W + 64` slots |
| [KB78](kb78-override-in-a-coin-view.md) | An override did not end a coin view | Fixed | One runbook step |
| [KB79](kb79-wrong-validator-index.md) | A joiner with a wrong index never voted | Fixed | None |
| [KB80](kb80-non-signers-count-as-healthy.md) | Non-signers counted as healthy | Fixed | None |
| [KB81](kb81-sole-holder-not-used.md) | A block's only holder was not used | Fixed | None |
| [KB82](kb82-cold-store-bad-sector.md) | A cold bad sector was never repaired | Fixed | A long read outage marks one segment a minute as damaged |
| [KB83](kb83-statement-rebuild-delay.md) | Statements were rebuilt late | Fixed † | A few reads a second |
| [KB84](kb84-export-starves-lookups.md) | An export starved lookups | Fixed | One thread |
| [KB84](kb84-hung-cold-store-lookups.md) | A hung cold store blocked lookups | Fixed † | One thread; checks take up to 2/5 of a core instead of 1/5 |
| [KB85](kb85-failed-requests-stay-charged.md) | Failed requests stayed charged | Fixed | None |
| [KB86](kb86-paused-http2-reader.md) | A paused reader was disconnected | Fixed | A vanished client is noticed after 75 s instead of 50 |
| [KB87](kb87-abort-at-thread-limit.md) | An abort at a thread limit | Fixed | Idle threads keep their stacks |
| [KB88](kb88-smaller-storage-faults.md) | Smaller faults of storage | Fixed † | S3 servers must send `NoSuchKey` |
| [KB89](kb89-one-validator-blocks-lookups.md) | One validator blocked lookups | Fixed | None recorded |
| [KB90](kb90-reads-stay-with-a-hung-validator.md) | Reads stayed with a hung validator | Fixed | A client whose clock is 3 s ahead reopens its streams |
| [KB92](kb92-one-response-takes-gigabytes.md) | One response took gigabytes | Fixed † | None recorded |
| [KB93](kb93-one-validator-holds-a-client.md) | One validator held a client | Fixed | `AccessError` can take `timeout_s` |
| [KB94](kb94-submitter-panic.md) | The Rust submitter panicked | Fixed | None recorded |
| [KB95](kb95-expired-uuid-stays-unknown.md) | An expired UUIDv7 stayed `unknown` | Fixed | A second lookup |
| [KB95](kb95-small-refusals-and-invalid-files.md) | Small refusals and invalid files | Fixed | None |
| [KB96](kb96-quic-one-way-cut-test.md) | A QUIC test failed by chance | Fixed | None |
| [KB96](kb96-tests-that-fail-by-chance.md) | Other tests failed by chance | Fixed † | None recorded |
| [KB97](kb97-status-page-after-a-restart.md) | The status page was wrong after a restart | Fixed † | None |
| [KB98](kb98-expired-then-finalized.md) | The same bytes were `expired` and `finalized` | Fixed | One attestation |
| [KB99](kb99-stale-change-status.md) | Configuration commands trusted false statuses | Fixed † | A hung validator adds 2 s to each poll; in a halt a repeat fails, and differing statuses take 10 s |
| [KB100](kb100-no-receipts-in-a-halt-at-a-handover.md) | No receipts in a halt at a handover | Fixed † | Clients of 0.3.1 refuse that proof |
| [KB101](kb101-escaped-export-refused.md) | A counterparty's text broke a statement | Fixed | None |
| [KB102](kb102-verify-after-cold-store.md) | `verify` asked for a removed cold store | Fixed | One read for each segment |
| [KB103](kb103-override-with-an-intact-laggard.md) | A laggard signed nothing after an override | Fixed | None |
| [KB104](kb104-rollback-in-a-halt.md) | A rollback in a halt goes undetected | Fixed | That of KB31 |
| [KB105](kb105-streams-on-retired-validator.md) | Streams hung on a retired validator | Fixed | Its streams of old blocks are aborted too |
| [KB106](kb106-paid-transfer-pending-after-state-sync.md) | A paid transfer was `pending` | Fixed | One index read for each such resubmission |
| [KB107](kb107-read-outages-add-up.md) | Two read outages added up | Fixed | One thread, and one read a second for each failed range |
| [KB108](kb108-indeterminate-inside-the-window.md) | A fresh payment was `indeterminate` | Fixed | One header read |
| [KB109](kb109-stream-proofs.md) | Proofs in streams | Two leads fixed; the report is lost | None recorded |
| [KB110](kb110-bad-sector-in-origin.md) | A bad sector failed every start | Fixed | Such a start takes 60 s more, and sets a floor |
| [KB111](kb111-one-object-blocks-eviction.md) | One object blocked the eviction | Fixed | Skipped segments stay local |
| [KB112](kb112-operator-certificate-fails-submit.md) | An operator's certificate failed `submit` | Fixed | None |
| [KB113](kb113-timeout-after-partitions.md) | Partitions lengthened a timeout | Fixed | A path that stalls for 6 s reconnects, as in 0.3.1 |
| [KB114](kb114-long-json-strings.md) | Long JSON strings were uncharged | Fixed | A JSON transfer above 64 KiB is rejected |
| [KB115](kb115-accept-timeout-growth.md) | Idle connections extended the accept timeout | Fixed † | Slow handshakes can need more attempts |
| [KB117](kb117-restart-after-an-override.md) | A restart undid an override | Fixed | One unlink and fsync |
| [KB118](kb118-unproved-paid-before-date.md) | `paid_before_date` had no proof | Fixed | A re-dated file can exit with 3 until its deadline; reads of the statement |
| [KB119](kb119-copies-starve-another-member.md) | Copies starved another member | Fixed | More and smaller batches after a halt |
| [KB120](kb120-unknown-member-behind-a-laggard.md) | A new member was invalid input | Fixed | A mistyped member takes one more slot, and gives 3 in a halt |
| [KB121](kb121-append-to-a-torn-receipt-line.md) | Python appended to a torn line | Fixed | A caller that holds the file's `flock` waits for ever |
| [KB122](kb122-unproved-content-in-saved-files.md) | Saved files had unproved content | Fixed | One more encoding of each line |
| [KB123](kb123-unmarked-failures-gave-exit-status-1.md) | Local failures gave exit status 1 | Fixed | A mistyped input path gives 3 |
| [KB124](kb124-index-gap-restores-paid-transfers.md) | A lost table restored paid transfers | Fixed | Such a restart reads blocks, and takes up to 70 MB |
| [KB125](kb125-certificate-without-its-block.md) | No step passed a certificate without its block | Fixed | None |
| [KB126](kb126-restart-long-after-an-override.md) | A later restart undid an override | Fixed | Another loss can get a floor `W` slots higher |
| [KB127](kb127-version-1-receipts-after-set-change.md) | Version 1 receipts stopped verifying | Fixed | One request for each slot; a refresh after each set change |
| [KB128](kb128-large-transfers-take-other-shares.md) | Large transfers took other shares | Fixed | `overload` is a known miss, probably by noise |
| [KB140](kb140-objects-of-a-fork.md) | A fork's cold objects were served | Fixed † | 52 bytes for each segment; three reads for each statement file |
| [KB141](kb141-restoration-and-scrub-rates.md) | Slow restoration and scrub | Fixed | 3.1 MB/s more reads of each tier at the full load |
| [KB150](kb150-retransmission-timeout-below-round-trip.md) | TCP links failed over long round trips | Fixed † | None up to a round trip of 500 ms |
| [KB151](kb151-false-fault-margin-alarm.md) | A false alarm of `configuration submit` | Fixed | 4 s if a validator is down |
| [KB152](kb152-uncharged-receipt-paths.md) | Receipt paths were undercharged | Fixed | A cache hit is charged three times its size |
| [KB153](kb153-old-address-of-a-retired-validator.md) | A retired validator's old address was dialed | Fixed | One entry for each validator |
| [KB160](kb160-advice-names-only-the-earliest-use.md) | An advice named only the earliest use | Fixed | Such a row makes all probes |
| [KB161](kb161-expired-on-a-lagging-validator.md) | A laggard gave `expired` for a renewed row | Fixed | One more slot; no `expired` if the clock's lead exceeds the timeout |
| [KB162](kb162-python-stays-indeterminate.md) | Python stayed `INDETERMINATE` | Fixed | Two windows of the statement |
| [KB163](kb163-recovery-uses-up-the-wait-for-peers.md) | A slow recovery skipped the wait for peers | Fixed | The wait of 5 s starts later |
| [KB164](kb164-append-only-receipts-file.md) | Python refused an append-only file | Fixed | None |
| [KB165](kb165-changelog-checks.md) | Two checks of the changelog did not work | Fixed | None recorded |
| [KB166](kb166-new-id-after-an-incomplete-search.md) | A paid row was told to take a new id | Fixed | Three statuses take eight more slots, and are `indeterminate` in a halt |
| [KB167](kb167-rollover-certificate-counts-as-root.md) | A rollover certificate counted as a root | Fixed † | An unverifiable signature, such as Ed448, can prevent a start |
| [KB168](kb168-revoked-authority-of-the-same-name.md) | An authority with the same name locked out clients | Fixed | That of KB167 |
| [KB170](kb170-batch-check-without-the-upgrade-proof.md) | The earlier number of KB231 | Fixed | That of KB231 |
| [KB185](kb185-delta-list-without-its-base.md) | A delta list withdrew revocations | Fixed † | None recorded |
| [KB186](kb186-dials-congest-a-narrow-link.md) | Dials congested a narrow link | Fixed | A dial after a long partition is up to 1 s late, or 8 s on a slow path |
| [KB187](kb187-send-queues-of-faulty-peers.md) | Faulty peers held send queues | Fixed | One allocation for each message; temporary files |
| [KB188](kb188-untrusted-certificate-hides-an-expiry.md) | An untrusted certificate hid an expiry | Fixed | None recorded |
| [KB189](kb189-latency-spike-delays-recovery.md) | A latency spike delayed later recoveries | Fixed | None recorded |
| [KB190](kb190-stale-override-and-a-late-peer.md) | A stale override forked the chain | Fixed; see KB235 | A command replaces the flag; one failed `open` every 250 ms |
| [KB191](kb191-second-override-at-one-slot.md) | A restart after a second override halts | No bug: the halt is promised | None recorded |
| [KB192](kb192-conflicting-object-counts-as-failure.md) | A fork's object counted as a store failure | Fixed | The fork's statement files are replaced |
| [KB193](kb193-early-checkpoint-of-an-ended-quorum.md) | An ended quorum's checkpoint came early | Fixed | A laggard proves those slots up to 5 s later |
| [KB194](kb194-no-advice-with-a-genesis-of-one.md) | A joiner got no advice | Fixed | None |
| [KB200](kb200-frozen-suspects.md) | A flood froze the list of suspects | Fixed † | One `retry-storm` clears in 16.3 s instead of 15.4; one test is weaker |
| [KB210](kb210-padded-quotes.md) | A padded value kept its quotes | Fixed | Rows that were paid with them are `conflict` |
| [KB211](kb211-duration-reference.md) | `10012:01` was paid twice | Fixed | Such references need their UUID |
| [KB212](kb212-incoming-date.md) | `--date` applied to received rows | Fixed | None recorded |
| [KB213](kb213-open-row-prevents-anchors.md) | An open row prevented anchors | Fixed | Such a run ends up to 16 s later |
| [KB214](kb214-follow-ignores-sigint.md) | `--follow` ignored SIGINT | Fixed | None recorded |
| [KB215](kb215-renewal-steps.md) | The renewal steps left rows unpaid | Fixed | None recorded |
| [KB216](kb216-compare-refusals.md) | `--compare` refused valid statements | Fixed | None recorded |
| [KB217](kb217-json-amounts-and-refusals.md) | A JSON amount was multiplied by 1,000 | Fixed | None recorded |
| [KB225](kb225-next-disk-too-early.md) | The runbook replaced disks too early | Fixed | None |
| [KB226](kb226-only-one-object-is-logged.md) | The log named only one object of a fork | Fixed | Two log lines a minute |
| [KB227](kb227-leaving-validators-not-upgraded.md) | The upgrade steps omitted leaving validators | Fixed | None |
| [KB228](kb228-member-with-a-joining-validators-key.md) | A member took a joining validator's key | Fixed † | None |
| [KB229](kb229-edited-batch-of-version-1.md) | An edited batch of 0.1.0 was paid again | Fixed; see KB6 | Its further rows need their own file and name |
| [KB230](kb230-distant-expiry-of-version-1.md) | A version 1 payment was `paid_after_date` | Fixed | None recorded |
| [KB231](kb231-batch-check-without-the-upgrade-proof.md) | A missing proof skipped the batch check | Fixed | In version 1, one more slot, and failure in a halt |
| [KB233](kb233-show-without-proofs.md) | `show` printed a replaced key | Fixed | None recorded |
| [KB234](kb234-statement-after-the-switch.md) | `statement` failed after the switch | Fixed | None recorded |
| [KB91](kb91-slow-links.md) | Clients failed on slow links | Fixed | A lookup takes its whole timeout if one validator hangs and the others are cut off |
| [KB299](kb299-waits-for-a-current-slot.md) | Lookups waited for a current slot | Fixed | One status request for a lookup without a result |
| [KB236](kb236-no-submission-after-the-switch.md) | Submissions failed after the switch | Fixed; see KB299 | They pause for one window |
| [KB237](kb237-pending-across-the-switch.md) | A transfer was paid twice across the switch | Fixed; see KB291 | Such a row blocks its file until a window before its expiry |
| [KB238](kb238-misdecoded-references.md) | A misdecoded reference was paid again | Fixed; see KB290 | A row that was paid so needs its UUID |
| [KB239](kb239-recorded-batch-skips-the-statement.md) | A batch record skipped the statement | Gone with version 1 | None |
| [KB260](kb260-full-disk-counts-as-a-signer.md) | A full disk counted as a signer | Fixed | A validator with a failing archive loses its views |
| [KB261](kb261-approvers-of-a-scheduled-set.md) | `propose` stated the old quorum | Fixed | None |
| [KB270](kb270-periodic-messages-fill-a-narrow-link.md) | Periodic messages filled 0.5 kB/s | Fixed † | Statuses are rarer while round trips exceed their period |
| [KB271](kb271-unwritten-messages-on-a-hung-disk.md) | Messages for a hung disk were unbounded | Fixed | A burst far ahead of the disk is sent again |
| [KB272](kb272-kernel-receive-buffers.md) | Faulty peers filled kernel buffers | Fixed † | A link carries 2 to 4 MiB in a round trip |
| [KB273](kb273-deferral-in-the-future.md) | A clock step prolonged a deferral | Fixed | Two origins can then seal one transfer |
| [KB280](kb280-rows-that-exchange-ids.md) | Rows exchanged their ids | Fixed | Such a file needs ids |
| [KB281](kb281-paid-row-is-rejected.md) | A paid row was `rejected` | Fixed † | One lookup for each such row |
| [KB282](kb282-paid-row-is-new.md) | A paid batch was refused as edited | Fixed | An edit is refused after the lookups |
| [KB283](kb283-conflict-under-another-date.md) | Another date was a `conflict` | Fixed | `Resolution::Conflict` has a field |
| [KB284](kb284-statement-time-after-the-switch.md) | `--from-time` failed after the switch | Fixed | Up to a window of header requests |
| [KB285](kb285-old-release-diverges-at-the-switch.md) | Release 0.2.0 diverged at the switch | Fixed; see KB295 | One absent validator blocks a version switch |
| [KB286](kb286-stale-reviews.md) | Stale reviews scheduled a set | Fixed † | The new validators must reach each other |
| [KB287](kb287-abandoned-configuration-proof.md) | An abandoned proof spread | Fixed; see KB296 | One comparison for each proof and block |
| [KB289](kb289-predecessor-withdraws-a-revocation.md) | A predecessor hid a revocation | Fixed † | Appended certificates must be renewed |
| [KB290](kb290-converted-references.md) | A converted reference pays again | Fixed | References are printable ASCII |
| [KB291](kb291-resubmitted-version-1-body.md) | A version 1 body is paid after its replacement | Gone with version 1 | None |
| [KB295](kb295-rollback-during-a-switch.md) | A rollback to 0.2.0 during the switch diverges | Gone with version 2 | None |
| [KB296](kb296-abandoned-proof-without-a-chain.md) | Clients and laggards accept an abandoned proof | Open; validators report it | None |
| [KB297](kb297-python-waits-after-a-halt.md) | Python stayed with an isolated validator | Fixed | A request that is over 6 s deep in a backlog can be sent twice |
| [KB298](kb298-abandoned-set-bans-its-peers.md) | A validator of an abandoned set does not exit | Open; it reports the cause | One entry for each peer |
| [KB300](kb300-recorded-row-paid-without-a-batch-id.md) | A recorded row was paid again after release 0.1.0 | Fixed | One more lookup for each resumed row, on a network that began with version 1 |
| [KB301](kb301-outage-exits-like-an-invalid-file.md) | An outage gave the exit status of an invalid file | Fixed | `verify` and `reconcile` have exit status 3 |
| [KB302](kb302-renewal-pays-an-unnamed-batch.md) | A renewal paid a file of release 0.1.0 again | Fixed | One more lookup for each row, on a network that began with version 1 |
| [KB303](kb303-expired-after-a-paid-renewal.md) | `submit` reported `expired` after a paid renewal | Fixed | Eight slots and one search after an expiry |
| [KB304](kb304-partly-paid-batch-exits-with-1.md) | A partly paid batch gave exit status 1 | Fixed | Its edit gives 3 too |
| [KB305](kb305-unanswered-search-for-an-unnamed-batch.md) | A file of release 0.1.0 was paid again while its lookup was `indeterminate` | Fixed | A second search for each row, on a network that began with version 1 |
| [KB320](kb320-change-in-force-before-its-proposal.md) | A change was in force before its proposal | Fixed | None recorded |
| [KB321](kb321-false-participants.md) | One validator stated false joining indexes | Fixed | None recorded |
| [KB322](kb322-receive-buffers-before-authentication.md) | Unauthenticated sockets pinned kernel memory | Fixed | Two system calls for each link |
| [KB331](kb331-corrected-clocks-keep-the-wrong-calibration.md) | Corrected clocks kept the wrong calibration | Fixed † | After a start, a lower median needs no `2f + 1` samples |
| [KB332](kb332-no-unverified-slots-before-the-pass.md) | No slot counted as unverified before the pass | Fixed | The metric is briefly above 0 after a restart |
| [KB350](kb350-hung-validator-defeats-the-search.md) | A hung validator hid an earlier use | Fixed; see KB4 | A search of over 0.5 s asks every listed validator |
| [KB351](kb351-search-with-a-stale-window.md) | Libraries searched with a stale window | Fixed † | Under protocol version 1, a hung validator adds 2 to 3 s once in 10 s |
| [KB360](kb360-cut-last-value.md) | A cut last id was paid twice | Fixed; see KB11 | A complete file of that shape needs a final newline |
| [KB361](kb361-ordinary-text-refused-as-misdecoded.md) | Ordinary references were refused as misdecoded | Fixed; see KB290 | A few isolated misdecoded characters pass |
| [KB370](kb370-origin-down-during-the-switch.md) | An origin that missed the switch paid a row twice | Fixed; see KB291, KB371 | 8 bytes for each pending transfer; a late origin can drop a pending transfer of version 1 |
| [KB371](kb371-isolated-origin-drops-a-transfer.md) | An isolated origin drops a pending transfer | Gone with version 1 | None |
| [KB390](kb390-statement-of-another-chain.md) | A second chain's statement proved `not_paid` | Fixed † | `verify --config` needs a validator for statements and exports |
| [KB400](kb400-eviction-within-the-local-budget.md) | Segments within the local budget were evicted | Fixed | One more local read for each adoption |
| [KB401](kb401-invisible-characters.md) | An invisible character gave a second id | Fixed | That of KB290 |
| [KB402](kb402-verify-of-a-pipe.md) | `verify` failed on a pipe | Fixed | None |
| [KB403](kb403-s3-proxy-variables.md) | The S3 store followed `http_proxy` | Fixed | A proxy needs an option |
| [KB404](kb404-verify-counts-another-validator.md) | `verify --config` counted another validator's answer | Fixed | A partial list of endpoints gives exit status 3 |
| [KB411](kb411-validator-below-its-floor-counts-as-a-voter.md) | A validator below its floor counted as a voter | Fixed | None |
| [KB412](kb412-resubmissions-without-a-window.md) | Resubmissions to saturated validators of 0.4.0 | Fixed | A file on a slow chain of 0.4.0 takes up to 8% longer |
| [KB440](../observers.md) | An observer did not catch up at 300,000 transfers a second | Fixed | Its source reads those blocks without yielding the disk |

## Limits that were confirmed

Each was examined again, from its record and not by a new experiment. KB100 has since become an open bug with an expected failure.

| Id | Limit | Why it stays |
|---|---|---|
| KB83 | Statements get 503 until their index is rebuilt | A statement is a hash chain from the member's first entry, so a file needs the one before it. Peers could supply files, but a client already has other validators, and the rebuild yields to votes on purpose |
| KB84 | Exports slow a lookup, and an absence in cold history is `indeterminate` while that store hangs | The permits bound memory, and the lookup no longer fails. Any other answer than `indeterminate` would be a guess about data that cannot be read |
| KB100 | In a halt at a handover, the last slots have no proof without a quorum of the ended set | `f + 1` of its keys may be retired and stolen, and the new set has signed nothing. No smaller set of signers is safe |
| KB305 | Its search of earlier windows was incomplete for the first dates of a chain | That search no longer exists. The entries of release 0.1 are permanent, so `refuse_unnamed_payments` makes one lookup, and sends nothing if it is `indeterminate`. Its `unknown` is unproved, like that of any lookup |
| KB390 | `verify` needs a validator to tell two chains of one genesis apart | Both have valid signatures, so no file can say which one the operators kept |
