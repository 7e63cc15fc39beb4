# The model testers' scripts after the fixes

Model testers wrote 151 cases, each of which showed its bug on release 0.3.1 (9d3eda2). A case is a script with its arguments.

| Commit | Cases | Result |
|---|---|---|
| 3ed2339 | All 151, unchanged | 118 pass, 26 fail in their set-up, and 7 report their bug |
| 6968744 | Those 33 | 28 pass with the adaptations below, 1 passes unchanged but depends on the machine's load, and 4 show a known issue of the README |
| 16edfc4 | All 151, adapted | 146 pass, 4 show a known issue of the README, and 1 exceeds its time limit |
| 0811fed, release 0.4.0 | All 151, adapted | 147 pass, KB83 among them, and the same 4 show their known issue |

Each failed set-up follows from an upgrade step in the changelog. Results are of one run on 16edfc4 unless stated.
That run took 17 minutes with eight cases at a time on 10 of 32 cores, beside other work. Three of its cases were repeated, because a missing log directory failed their cleanup.
The eight adapted scripts marked † were also run on release 0.3.1, and all still show their bug there. The other adapted ones were not.

## Cases that still show

| Bug | Script | Reason |
|---|---|---|
| KB11 | `clients/kb11_truncated_amount_and_post_dated.py` | Known issue: a file that is cut in its only row's amount pays 125.00 instead of 12500.00. The post-dated transfer is refused |
| KB14 | `history/halt_backlog.py --write-delay-ms 250` | Known issue: slow WAL writes reduce the capacity. Without other cases, 18 of 59 blocks remain after 89 s, and the script allows 3. Before the halt, 14.9 were pending. Beside seven cases, the backlog grew from 57 to 96 blocks. On 6968744, 10 of 59 remained |
| KB22 | `api/kb22_unknown_issuer.py` | Known issue: a forged list of an unlisted issuer is applied. It no longer withdraws earlier revocations |
| KB24 | `operators/kb24_no_fault_margin.py` | Known issue: the new set takes over without its absent validator, and one more failure halts the chain. `submit` exits with 3 and names that validator. The case `version` passes unchanged |

## A case that exceeds its time limit

`storage/statement_index_rebuild_delay.py` (KB83) is unchanged. It allows 30 s from the last restored block to a served statement, and exceeded that in all six runs on 16edfc4.

| Conditions | Final load average on 32 cores | 16edfc4 | 6968744 |
|---|---|---|---|
| An earlier run | 8 | | 18.6 s, 96 rebuilt files |
| Beside seven cases | 30 | 61.4 s, 111 rebuilt files | |
| Without other cases | 15 | 55.8 s, 125 | |
| Beside four cases and a build | Not recorded | 35.7 s, 94 | |
| Both commits at once, on the same 10 cores | 35 to 37 | 65.9 s, 140 | 44.2 s, 162 |
| The same | 11 to 12 | 55.8 s, 135 | 37.2 s, 103 |
| The same | 16 to 18 | 37.2 s, 80 | 27.6 s, 65 |

The bug's cause, a scan from slot 1, has not returned: in the seven runs whose logs were kept, the rebuild began within 3 s of the last restored block. The rest is the rebuild, which yields to foreground writes.
Both commits can exceed the limit, and the code of the statement index and of the I/O budget is equal in them. But 16edfc4 was slower in each pair, with 0.41 to 0.47 s for each file instead of 0.27 to 0.42 s.
Three pairs neither establish nor exclude a slowdown.

## Adapted scripts

| Bug | Script | Changed interface | Adaptation | Result |
|---|---|---|---|---|
| KB5 | `banks/known_kb5_new_date_beyond_horizon.py` | The control is `indeterminate` until its deadline | The control requires exit status 3 and `under another date` in stdout, instead of `paid_before_date` | Passes: 2 payments for 2 ids. It also passes if each submission has a `--config` with a new `state_directory` |
| KB9 | `banks/known_kb9_unpaid_with_later_date.py` † | `verify --unpaid --genesis` needs the debtor, and never exits with 0 | Add `--member 0`. Repeat the last command with a `--config` of all four validators instead of `--genesis`; exit status 0 of either is the bug | Passes: both are `not_covered` |
| KB12 | `banks/known_kb12_saved_files_after_set_change.py` † | The last lines hold anchors instead of `f + 1` signatures | Append the parsed first line of `receipts.jsonl` to `last_lines` | Passes: all three files verify |
| KB23 | `operators/kb23_unsafe_settings.py override` | The command `override-signing-floor` replaces the flag | After the first loss, start nodes 0 and 1, wait 2 s and then for four equal finalized slots, and run the command on node 0 with that slot. After the second loss, start node 0 with the flag. If it exits, start it without the flag and repeat the same command | Passes: the flag and the repeated command are refused, and node 0 sets a floor |
| KB54 | `banks/sigint_does_not_end_statement_follow.py` † | `--follow` waits up to 16 s for anchors after SIGINT | `communicate(timeout=26)` instead of 10 | Passes. Only the control needs that time, 15.5 s; the three triggers exit within 0.1 s |
| KB59 | `banks/receipts_are_not_replaced.py` † | `--config` needs `--id`, and `submit` saves anchors | Add `--id INV-1 --date TODAY`. Then truncate `receipts.jsonl` to its first line, since the anchors would make the script skip the remedy | Passes: the remedy repairs the file |
| KB64 | `operators/stale_approval_text.py` † | `--resume-member` needs a new key | Add `"--set-member-key", network.generate_member_key(0, "new-key.json", "new")[1]` to change 2 | Passes: `approve` refuses the hash. With `--control` the change took effect on 6968744 |
| KB78 | `core/override_stuck_coin_view.py` | The command replaces the flag, and the runbook has a new step 5 | In each attempt, run the command on validator 2 with validator 0's finalized slot, after the slots are equal. If the chain stays halted for 30 s, run it on validator 0, and allow another 30 s | Passes: 5 of 5 attempts resume, 2 of them after step 5. The intact validators are not restarted, although step 2 asks for that |
| KB88 | `api/handshake_limit.py` | `docs/api.md` was corrected to 480 | `DOCUMENTED_LIMIT = 480`, as its docstring instructs | Passes; the check now equals the control |
| KB88 | `operators/foreign_proof_file.py` | `--config` needs `--id` | Add `--id INV-1 --date TODAY`. The check does not depend on that payment | Passes, and the payment is finalized |
| KB89 | `banks/one_liar_hides_renewed_payment.py` † | A renewal confirms its row only if `state_directory` records it | Submit with `--config direct.toml`, which lists all four validators without the proxy and has `state_directory="bank.toml.state"` | Passes: `finalized` despite the false `pending` |
| KB91 | `reports/client_connect_timeout.py` † | `--config` needs `--id` | In `submit_payment` of `reports/private_dns.py`, add a unique `--id INV-N` and `--date TODAY` if `arguments` has `--to` | Passes |
| KB91 | `reports/client_dead_first_address.py` † | The same | The same | Passes |

Without `--config`, the commands keep their state in `devnet/client-state`. Another `HOME` therefore does not simulate another machine.

## Scripts that use the Rust driver

These 16 scripts are unchanged. Their `clients/rust_driver.rs` no longer compiled, and needs three edits:

1. In `describe_result`, add `Ok(Resolution::Duplicate(_)) => json!({"status": "duplicate"}),`.
2. There too, match `Resolution::Conflict(_)`.
3. In `submit_bodies`, handle the `Result` of `compute_expiry_ms`. It still receives the stale parameters that trigger KB8:

```rust
body.expires_at_ms = match compute_expiry_ms(date_ms, configuration.get_parameters()) {
    Ok(expires_at_ms) => expires_at_ms,
    Err(_) => client.compute_expiry_ms(date_ms).await.unwrap(),
};
```

| Bug | Script | Result |
|---|---|---|
| KB4 | `clients/kb4_new_date_pays_again.py` | Passes. It does not cover the triggers that remain in the README |
| KB8 | `clients/kb8_stale_parameters.py` | Passes, with the binaries of 0.1.0 and 0.2.0 |
| KB13 | `clients/kb13_retired_keys_prove_expiry.py` | Passes. The README's row remains; this client reaches honest validators |
| KB58 | `clients/statement_after_block_size_reduction.py` | Passes |
| KB60 | `clients/later_configuration_proof.py` | Passes |
| KB89 | `clients/python_one_listed_validator_down.py` | Passes |
| KB89 | `clients/python_renewal_blocked.py` | Passes |
| KB89 | `clients/rust_fifth_endpoint_unused.py` | Passes |
| KB90 | `clients/lagging_stream_no_failover.py` | Passes |
| KB90 | `clients/rust_cancelled_follower.py` | Passes |
| KB90 | `clients/rust_follower_timeout_after_halt.py` | Passes |
| KB91 | `clients/slow_uplink.py rust` | Passes |
| KB92 | `clients/rust_response_memory.py` | Passes |
| KB93 | `clients/forged_summary_slows_client.py` | Passes |
| KB93 | `clients/python_ignores_retry_after.py` | Passes |
| KB94 | `clients/rust_submitter_panic.py` | Passes |

## Cases with incomplete checks

All logs were searched for argument errors and tracebacks. A model read those of up to 24 lines in full, and the start and end of the others. No pass due to an unrelated refusal was found.
These pass unchanged but check too little, so an extended copy of each was run once:

| Bug | Script | Gap | Extension | Result |
|---|---|---|---|---|
| KB37 | `api/restart_crash_loop.py` | Three of its four load threads ended early, when a WAL file was deleted during `measure_wal_mib` | Repeat that function after `FileNotFoundError` | Passes with the whole load |
| KB39 | `operators/floor_above_handover.py` | It ends in slot 174, and the new set starts in slot 208 | Require 80 slots of the new set | Passes, and the removed validator retires |
| KB39 | `operators/undo_removal_halts.py` | It ends in slot 235, and the new set starts in slot 281 | The same | Passes, and all six validators are ready |
| KB77 | `operators/no_state_sync_in_halt.py` | It checks only that the laggard skips to a state. The chain is still halted after its 60 s | Require 100 new slots | Passes after 406 s, at the script's limit of 100 kB/s |
| KB93 | `clients/forged_summary_slows_client.py` | It does not check that a client requests the forged stream | Print each proxy's requests | Passes: both clients request it, and read the blocks from the honest validator |

## Protocol version 4

On commit `331cc6ac`, 93 of 116 scripts pass unchanged, those of KB401 to KB403 among them. Two report their bug:

- `two_dates_in_a_halt_pay_once.py` uses one reference for two dates, which is now one payment (KB10's limit).
- `lookup_other_use.py` requires that no answer names the slot of a second use of the id. Version 4 refuses that use with the first one's slot, so the right answer counts as the bug.

The other 21 fail in their set-up. Twelve write a revocation list without a CRL number, which strict revocation refuses. In a copy that adds the number, ten pass.
`revoked_parent_authority.py` also lacks a list for each issuer, and `kb22_invalid_revocation_file.py` reports that an invalid file keeps the old lists and warns, which is now the rule. The other nine need `--reuse-ids`, a second use of an id,
a UUIDv7 outside its range, modules of the pure Python client, or an HTTP/1 proxy before it; they were not ported.
