# The model testers' scripts after the fixes

Model testers wrote 151 cases, each of which showed its bug on release 0.3.1 (9d3eda2). A case is a script with its arguments.

| Commit | Cases | Result |
|---|---|---|
| 3ed2339 | All 151, unchanged | 118 pass, 26 fail in their set-up, and 7 report their bug |
| 6968744 | Those 33 | 28 pass with the adaptations below, 1 passes unchanged but depends on the machine's load, and 4 show a known issue of the README |

Each failed set-up follows from an upgrade step in the changelog; no regression was found. The 118 were not repeated on 6968744, except as noted at the end.
Results are of one run on 6968744 unless stated. The eight adapted scripts marked † were also run on release 0.3.1, and all still show their bug there. The other adapted ones were not.

## Cases that still show

| Bug | Script | Reason |
|---|---|---|
| KB11 | `clients/kb11_truncated_amount_and_post_dated.py` | Known issue: a file that is cut in its only row's amount pays 125.00 instead of 12500.00. The post-dated transfer is refused |
| KB14 | `history/halt_backlog.py --write-delay-ms 250` | Known issue: slow WAL writes reduce the capacity. After 87 s, 10 of 59 blocks remain, and the script allows 3. Before the halt, 18.5 were pending |
| KB22 | `api/kb22_unknown_issuer.py` | Known issue: a forged list of an unlisted issuer is applied. It no longer withdraws earlier revocations |
| KB24 | `operators/kb24_no_fault_margin.py` | Known issue: the new set takes over without its absent validator, and one more failure halts the chain. `submit` exits with 3 and names that validator. The case `version` passes unchanged |

## A case that depends on the load

| Bug | Script | Result |
|---|---|---|
| KB83 | `storage/statement_index_rebuild_delay.py` | Unchanged; it allows 30 s. It took 43.5 s on 3ed2339, beside six other cases and other work. It passes with 18.1 s on 1067afe and 18.6 s on 6968744, at final load averages of 7 and 8 on 32 cores |

With `CHAIN_SLOT_COUNT=44000` instead of 22000, it took 30.7 s on 1067afe, which exceeds the limit, and 15.6 s on 6968744. The load of the slower run was not recorded.
In the faster one, the rebuild continued within 1 s of the last restored block, so it did not wait for a scan of the chain. The load is the probable cause of both slow runs; their validators' logs were not kept.

## Adapted scripts

| Bug | Script | Changed interface | Adaptation | Result |
|---|---|---|---|---|
| KB5 | `banks/known_kb5_new_date_beyond_horizon.py` | The control is `indeterminate` until its deadline | The control requires exit status 3 and `under another date` in stdout, instead of `paid_before_date` | Passes: 2 payments for 2 ids. It also passes if each submission has a `--config` with a new `state_directory` |
| KB9 | `banks/known_kb9_unpaid_with_later_date.py` † | `verify --unpaid --genesis` needs the debtor, and never exits with 0 | Add `--member 0`. Repeat the last command with a `--config` of all four validators instead of `--genesis`; exit status 0 of either is the bug | Passes: both are `not_covered` |
| KB12 | `banks/known_kb12_saved_files_after_set_change.py` † | The last lines hold anchors instead of `f + 1` signatures | Append the parsed first line of `receipts.jsonl` to `last_lines` | Passes: all three files verify |
| KB23 | `operators/kb23_unsafe_settings.py override` | `--override-signing-floor` takes a slot | After the first loss, start nodes 0 and 1 without the flag, wait 2 s and then for four equal finalized slots, and restart node 0 with the flag and that slot. Pass the same flag and slot after the second loss | Passes: node 0 does not become ready without a floor |
| KB54 | `banks/sigint_does_not_end_statement_follow.py` † | `--follow` waits up to 16 s for anchors after SIGINT | `communicate(timeout=26)` instead of 10 | Passes. On 3ed2339 only the control needed that time, 15.3 s; the three triggers exited within 0.1 s |
| KB59 | `banks/receipts_are_not_replaced.py` † | `--config` needs `--id`, and `submit` saves anchors | Add `--id INV-1 --date TODAY`. Then truncate `receipts.jsonl` to its first line, since the anchors would make the script skip the remedy | Passes: the remedy repairs the file |
| KB64 | `operators/stale_approval_text.py` † | `--resume-member` needs a new key | Add `"--set-member-key", network.generate_member_key(0, "new-key.json", "new")[1]` to change 2 | Passes: `approve` refuses the hash. With `--control` the change takes effect |
| KB78 | `core/override_stuck_coin_view.py` | The flag takes a slot, and the runbook has a new step 5 | In each attempt, pass validator 0's finalized slot after the slots are equal. If the chain stays halted for 30 s, restart validator 0 with the same flag, wait for its status, and allow another 30 s | Passes: 5 of 5 attempts resume, 2 of them after step 5. If validators 0 and 1 are also restarted after the loss, as in step 2, it passes without step 5 |
| KB88 | `api/handshake_limit.py` | `docs/api.md` was corrected to 480 | `DOCUMENTED_LIMIT = 480`, as its docstring instructs | Passes; the check now equals the control |
| KB89 | `banks/one_liar_hides_renewed_payment.py` † | A renewal confirms its row only if `state_directory` records it | Submit with `--config direct.toml`, which lists all four validators without the proxy and has `state_directory="bank.toml.state"` | Passes: `finalized` despite the false `pending` |
| KB91 | `reports/client_connect_timeout.py` † | `--config` needs `--id` | In `submit_payment` of `reports/private_dns.py`, add a unique `--id INV-N` and `--date TODAY` if `arguments` has `--to` | Passes |
| KB91 | `reports/client_dead_first_address.py` † | The same | The same | Passes |

Without `--config`, the commands keep their state in `devnet/client-state`. Another `HOME` therefore does not simulate another machine.

## Scripts that use the Rust driver

These 16 scripts are unchanged. Their `clients/rust_driver.rs` no longer compiled, and needs two edits:

1. In `describe_result`, add `Ok(Resolution::Duplicate(_)) => json!({"status": "duplicate"}),`.
2. In `submit_bodies`, handle the `Result` of `compute_expiry_ms`. It still receives the stale parameters that trigger KB8:

```rust
body.expires_at_ms = match compute_expiry_ms(date_ms, configuration.get_parameters()) {
    Ok(expires_at_ms) => expires_at_ms,
    Err(_) => client.compute_expiry_ms(date_ms).await.unwrap(),
};
```

Since KB283 it also needs `Resolution::Conflict(_)`, and since KB190's second fix the scripts that pass `--override-signing-floor` need the command of that name. The results below precede both.

| Bug | Script | Result |
|---|---|---|
| KB4 | `clients/kb4_new_date_pays_again.py` | Passes. It does not cover the triggers that remain in the README |
| KB8 | `clients/kb8_stale_parameters.py` | Passes, with the binaries of 0.1.0 and 0.2.0 |
| KB13 | `clients/kb13_retired_keys_prove_expiry.py` | Passes. The README's row remains; this client reaches honest validators |
| KB58 | `clients/statement_after_block_size_reduction.py` | Passes |
| KB60 | `clients/later_configuration_proof.py` | Passes |
| KB89 | `clients/python_one_listed_validator_down.py` | Passes |
| KB89 | `clients/python_renewal_blocked.py` | Passes |
| KB89 | `clients/rust_fifth_endpoint_unused.py` | Passes. Its set-up failed on 1067afe because a port was in use |
| KB90 | `clients/lagging_stream_no_failover.py` | Passes. Its set-up failed on 1067afe at the same port |
| KB90 | `clients/rust_cancelled_follower.py` | Passes |
| KB90 | `clients/rust_follower_timeout_after_halt.py` | Passes |
| KB91 | `clients/slow_uplink.py rust` | Passes |
| KB92 | `clients/rust_response_memory.py` | Passes |
| KB93 | `clients/forged_summary_slows_client.py` | Passes |
| KB93 | `clients/python_ignores_retry_after.py` | Passes |
| KB94 | `clients/rust_submitter_panic.py` | Passes |

## Cases that pass unchanged

Their logs were searched for argument errors and tracebacks, but not read in full. One refusal was unintended: the payment in `operators/foreign_proof_file.py` lacks `--id`.
The script's check does not depend on it. With `--id INV-1 --date TODAY`, the payment is finalized and the script passes on 6968744.
