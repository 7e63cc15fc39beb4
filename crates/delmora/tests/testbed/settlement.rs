//! The day of a settlement officer, as `docs/settlement.md` describes it.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use delmora_client::load_signing_key;
use delmora_types::api::RecordRequest;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::settlement::{AGENT_KEY_FILE, AgentAction, AgentRecord, CapSetting};
use delmora_types::{Genesis, MemberId};
use nix::sys::signal::Signal;

use crate::devnet::{list_pids, start_devnet};
use crate::support::*;

/// Runs `delmora transfer`, which must exit with 0 exactly if `expected_status` is that of a success.
fn assert_status(directory: &Path, arguments: &str, expected_status: &str) {
    let is_success = expected_status.ends_with("finalized") || expected_status == "cancelled";
    let output = run_with_status(directory, &format!("transfer {arguments}"), is_success);
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(
        stdout.contains(&format!(": {expected_status} in slot")),
        "{arguments}: {stdout}"
    );
}

/// Returns the first and the last slot in a line of `close-cycle`.
fn parse_slots(line: &str) -> [u64; 2] {
    let numbers = line.split([' ', ',']).flat_map(str::parse);
    Vec::from_iter(numbers).try_into().unwrap()
}

#[test]
fn a_refused_payment_is_paid_only_by_one_explicit_retry() {
    let directory = create_test_directory();
    let directory = directory.path();
    let (_devnet, _) = start_devnet(directory, "--members 3 --net-debit-cap EUR=100.00");
    let date = jiff::Timestamp::now().strftime("%Y-%m-%d");
    let submit = |id: &str, amount: &str| {
        format!("submit --to 1 --amount {amount} --currency EUR --id {id} --date {date}")
    };
    assert_status(directory, &submit("A", "60.00"), "finalized");
    let dated_id = uuid::Uuid::now_v7().to_string();
    let retries = ["B", &dated_id].map(|id| format!("{} --retry-refused", submit(id, "50.00")));
    for id in ["B", &dated_id, "C"] {
        assert_status(directory, &submit(id, "50.00"), "limit_exceeded");
    }
    assert_status(directory, &retries[0], "limit_exceeded");
    for (arguments, expected) in [
        ("set-cap --member 9 EUR=1", "member 9 does not exist"),
        (
            "set-cap --member 0 EUR=1 --record-number 2",
            "expected record 1, found 2",
        ),
        ("close-cycle --cycle 2", "the open cycle is 1"),
        ("settle --cycle 1", "cycle 1 is not closed"),
    ] {
        assert_fails_with(directory, &format!("settlement {arguments}"), expected);
    }
    for _ in 0..2 {
        run_successfully(
            directory,
            "settlement set-cap --member 0 EUR=1000.00 --record-number 1",
        );
    }
    assert_status(directory, &submit("B", "50.00"), "limit_exceeded");
    for retry in &retries {
        std::thread::scope(|scope| {
            scope.spawn(|| run_successfully(directory, &format!("transfer {retry}")));
            run_successfully(directory, &format!("transfer {retry}"));
        });
        assert_status(directory, retry, "already_finalized");
    }
    assert_status(directory, &submit("B", "50.00"), "already_finalized");
    assert_status(directory, "status --id B", "finalized");
    assert_status(directory, "cancel --id C", "cancelled");
    let cancelled = run_with_status(
        directory,
        &format!("transfer {} --retry-refused", submit("C", "50.00")),
        false,
    );
    assert!(
        String::from_utf8(cancelled.stdout)
            .unwrap()
            .contains(": cancelled")
    );
    assert_eq!(
        run_successfully(directory, "settlement show --member 0"),
        "member,currency,cap,net_debit,available\n0,EUR,1000.00,160.00,840.00\n"
    );
    let rows = format!(
        "id,creditor_member,amount,currency\nA,1,60.00,EUR\nB,1,50.00,EUR\n{dated_id},1,50.00,EUR\n"
    );
    std::fs::write(directory.join("paid.csv"), rows).unwrap();
    run_successfully(
        directory,
        &format!("reconcile --member 0 --compare paid.csv --date {date}"),
    );
}

#[test]
fn a_paid_retry_does_not_confirm_its_reference_under_a_later_date() {
    let directory = create_test_directory();
    let directory = directory.path();
    let (_devnet, _) = start_devnet(directory, "--members 3 --net-debit-cap EUR=100.00");
    let now = jiff::Timestamp::now();
    let [first_date, later_date] =
        [now - jiff::SignedDuration::from_hours(24), now].map(|time| time.strftime("%Y-%m-%d"));
    let submit = "submit --to 1 --amount 150.00 --currency EUR --id RENT";
    let first = format!("{submit} --date {first_date}");
    assert_status(directory, &first, "limit_exceeded");
    run_successfully(directory, "settlement set-cap --member 0 EUR=1000.00");
    assert_status(directory, &format!("{first} --retry-refused"), "finalized");
    let later = format!("{submit} --date {later_date}");
    for arguments in [
        &later,
        &format!("{later} --retry-refused"),
        &format!("status --id RENT --date {later_date}"),
    ] {
        assert_status(directory, arguments, "paid_before_date");
    }
    for arguments in [&first, &format!("{later} --previous-date {first_date}")] {
        assert_status(directory, arguments, "already_finalized");
    }
    assert_status(directory, "status --id RENT", "finalized");
}

#[test]
fn the_load_generator_counts_refusals_apart_from_unfinished_transfers() {
    let directory = create_test_directory();
    let (_devnet, _) = start_devnet(directory.path(), "--members 3 --net-debit-cap EUR=0");
    let figures = run_for_json(directory.path(), "load --rate 50 --warmup 0 --duration 1");
    assert_eq!(figures["unfinished_transfers"], 0);
    assert_ne!(figures["offered_transfers"], 0);
    assert_eq!(
        figures["limit_exceeded_transfers"],
        figures["offered_transfers"]
    );
}

#[test]
fn a_retry_without_an_id_is_an_error() {
    assert_fails_with(
        create_test_directory().path(),
        "transfer submit --to 1 --amount 1 --currency EUR --retry-refused",
        "--retry-refused needs the --id",
    );
}

#[test]
fn cycles_close_under_load_and_kills_and_their_positions_equal_the_blocks() {
    let directory = create_test_directory();
    let directory = directory.path();
    let (_devnet, devnet) = start_devnet(directory, "--members 3 --net-debit-cap EUR=100.00");
    let is_done = &AtomicBool::new(false);
    let send_payments = |member: u32| {
        while !is_done.load(Ordering::Relaxed) {
            let creditor = (member + 1) % 3;
            let arguments = format!(
                "transfer submit --member {member} --to {creditor} --amount 30 --currency EUR"
            );
            build_command(directory, &arguments).output().unwrap();
        }
    };
    let cycle_slots = std::thread::scope(|scope| {
        (0..2).for_each(|member| _ = scope.spawn(move || send_payments(member)));
        let officer = scope.spawn(|| {
            let close_cycle = |cycle| {
                run_successfully(
                    directory,
                    &format!("settlement close-cycle --cycle {cycle}"),
                )
            };
            let first = close_cycle(1);
            send_signal(list_pids(&devnet)[0], Signal::SIGKILL);
            assert_eq!(close_cycle(1), first);
            run_successfully(directory, "settlement settle --cycle 1");
            let second = close_cycle(2);
            assert_fails_with(directory, "settlement settle --cycle 3", "not closed");
            (0..2).for_each(|_| _ = run_successfully(directory, "settlement settle --cycle 2"));
            [first, second].map(|line| parse_slots(&line))
        });
        let result = officer.join();
        is_done.store(true, Ordering::Relaxed);
        result.unwrap()
    });
    assert_eq!(
        [cycle_slots[0][0], cycle_slots[1][0]],
        [1, cycle_slots[0][1] + 1]
    );
    let argv: Vec<String> =
        serde_json::from_value(devnet["validators"][0]["command"].clone()).unwrap();
    let _restarted = BackgroundProcess::spawn_command(Command::new(&argv[0]).args(&argv[1..]));
    // The next close then drops both cycles from the state, so their positions come from stored states.
    run_successfully(
        directory,
        &format!(
            "blocks --from {0} --to {0} --follow",
            cycle_slots[1][1] + 64
        ),
    );
    run_successfully(directory, "settlement close-cycle --cycle 3");
    let status = run_with_status(directory, "settlement show", true).stderr;
    assert!(!String::from_utf8(status).unwrap().contains("cycle 2"));
    for ([from, to], cycle) in cycle_slots.into_iter().zip(1..) {
        for selection in ["", "--member 1"] {
            let expected = run_successfully(
                directory,
                &format!("reconcile --from {from} --to {to} {selection}"),
            );
            assert!(expected.lines().count() > 1, "cycle {cycle} has no payment");
            let arguments = format!("positions --cycle {cycle} --output proof.jsonl {selection}");
            assert_eq!(run_successfully(directory, &arguments), expected);
            let verify = "verify proof.jsonl --genesis devnet/genesis.json";
            assert!(run_successfully(directory, verify).ends_with(&expected));
            let proof = std::fs::read_to_string(directory.join("proof.jsonl")).unwrap();
            let altered = proof.replacen("\"received_minor\":\"", "\"received_minor\":\"1", 1);
            std::fs::write(directory.join("proof.jsonl"), altered).unwrap();
            assert_fails_with(directory, verify, "invalid account");
        }
    }
    assert_fails_with(directory, "positions --cycle 9", "the open one is 4");
    let [from, to] = cycle_slots[0];
    let expected = run_successfully(directory, "positions --cycle 1 --output cycle.csv");
    assert_eq!(
        std::fs::read_to_string(directory.join("cycle.csv")).unwrap(),
        expected
    );
    run_successfully(directory, &format!("blocks --to {to} --output cycle.jsonl"));
    let third = run_successfully(directory, "positions --cycle 3");

    let cancel = "transfer cancel --id UNPAID";
    std::fs::write(
        directory.join("unpaid.csv"),
        "id,creditor_member,amount,currency\nUNPAID,1,5,EUR\n",
    )
    .unwrap();
    run_successfully(directory, cancel);
    run_successfully(directory, "statement --output statement.jsonl");
    let date = jiff::Timestamp::now().strftime("%Y-%m-%d");
    let verify_unpaid = format!("verify statement.jsonl --unpaid unpaid.csv --date {date}");
    run_successfully(directory, &verify_unpaid);
    // KB866.
    let compared = run_successfully(directory, "verify statement.jsonl cycle.jsonl");
    assert!(
        compared.contains("statement.jsonl: NOT COMPARED") && !compared.contains("agree"),
        "{compared}"
    );

    // The chain halts.
    (list_pids(&devnet)[1..3].iter()).for_each(|pid| send_signal(*pid, Signal::SIGKILL));
    for arguments in [
        "positions --cycle 1 --timeout 10",
        "reconcile cycle.jsonl --genesis devnet/genesis.json",
        &format!("reconcile devnet/validator-1/data --from {from} --to {to}"),
    ] {
        assert_eq!(run_successfully(directory, arguments), expected);
    }
    assert_eq!(
        run_successfully(directory, "positions --cycle 3 --timeout 10"),
        third
    );
    run_successfully(directory, "positions --cycle 2 --member 1 --timeout 10");
    let open = build_command(directory, "positions --cycle 4 --timeout 3").output();
    assert_eq!(open.unwrap().status.code(), Some(3));
    // KB620.
    for arguments in [&verify_unpaid, "blocks --to 999999"] {
        let output = build_command(directory, &format!("{arguments} --timeout 2")).output();
        assert_eq!(output.unwrap().status.code(), Some(3), "{arguments}");
    }
    run_successfully(directory, "verify devnet/validator-1/data --replay");
}

/// KB865. The settlement and the next close share a period, so no stored state shows cycle 1 as settled.
#[test]
fn a_settled_cycle_is_never_shown_as_closed() {
    let directory = create_test_directory();
    let directory = directory.path();
    let (_devnet, _) = start_devnet(directory, "--members 3 --net-debit-cap EUR=100.00");
    let wait_for_slot = |slot: u64| {
        run_successfully(
            directory,
            &format!("blocks --from {slot} --to {slot} --follow"),
        );
    };
    let assert_state = |expected: &str| {
        for selection in ["", "--member 1"] {
            let output =
                run_with_status(directory, &format!("positions --cycle 1 {selection}"), true);
            let stderr = String::from_utf8(output.stderr).unwrap();
            // A busy machine can delay the proof of a current slot.
            assert!(
                stderr.contains(expected) || stderr.contains("possibly settled"),
                "{stderr}"
            );
        }
    };
    let [_, last_slot] = parse_slots(&run_successfully(
        directory,
        "settlement close-cycle --cycle 1",
    ));
    assert_state(", closed;");
    wait_for_slot((last_slot + 64).next_multiple_of(64) + 1);
    run_successfully(directory, "settlement settle --cycle 1");
    run_successfully(directory, "settlement close-cycle --cycle 2");
    let shown = run_with_status(directory, "settlement show", true).stderr;
    assert!(!String::from_utf8(shown).unwrap().contains("cycle 1"));
    assert_state(", settled;");
    run_successfully(directory, "positions --cycle 1 --output cycle.jsonl");
    let verified = run_successfully(
        directory,
        "verify cycle.jsonl --genesis devnet/genesis.json",
    );
    assert!(!verified.contains(", closed;"), "{verified}");
}

/// KB1032. The held record stands for one that a cut-off validator has, or a proposal from before a halt.
#[test]
fn no_earlier_record_replaces_a_confirmed_cap() {
    let directory = create_test_directory();
    let directory = directory.path();
    let (_devnet, devnet) = start_devnet(directory, "--members 3 --net-debit-cap EUR=100.00");
    let set_cap = "settlement set-cap --member 0 EUR=50.00";
    run_successfully(directory, set_cap);
    let genesis = Genesis::load(directory.join("devnet/genesis.json")).unwrap();
    let key = load_signing_key(directory.join("devnet").join(AGENT_KEY_FILE)).unwrap();
    let caps = vec![CapSetting {
        member: Some(MemberId(0)),
        currency: "EUR".parse().unwrap(),
        cap_minor: 900_000,
    }];
    let record = AgentRecord {
        number: 2,
        expires_at_ms: get_unix_time_ms() + 3_600_000,
        action: AgentAction::SetCaps { caps },
    };
    let signature = (key.sign_message(&record.build_message(&genesis.get_network_id()))).unwrap();
    let held = serde_json::to_string(&RecordRequest::Settlement { record, signature }).unwrap();

    run_successfully(directory, set_cap);
    let address = devnet["validators"][0]["api_url"]
        .as_str()
        .unwrap()
        .trim_start_matches("http://");
    // Validator 0 admits the record while it lags behind the one that has proved the cap.
    wait_until("validator 0 has executed record 2", || {
        send_request(address, "POST /v1/configuration/records", &held)?.find("expected record 3")
    });
    assert_eq!(
        run_successfully(directory, "settlement show --member 0"),
        "member,currency,cap,net_debit,available\n0,EUR,50.00,0.00,50.00\n"
    );
}
