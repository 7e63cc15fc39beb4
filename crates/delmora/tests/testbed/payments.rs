//! The banking commands on a devnet whose deduplication window passes during the test.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use delmora_banking::receipt_file::LineVerifier;
use delmora_client::ProofVerifier;
use delmora_types::Genesis;
use jiff::{SignedDuration, Timestamp};
use nix::sys::signal::Signal;

use crate::support::*;

const WINDOW: SignedDuration = SignedDuration::from_secs(20);

/// Each receipt in `text` must outlast its validator set, by the signatures of a quorum or by an anchor.
fn assert_receipts_are_permanent(genesis_path: &Path, text: &str) {
    let verifier = ProofVerifier::new(Genesis::load(genesis_path).unwrap());
    let mut line_verifier = LineVerifier::new(verifier.get_genesis());
    let (mut receipt_count, mut minority_count, mut anchor_count) = (0, 0, 0);
    for (number, line) in (1..).zip(text.lines()) {
        let line = line_verifier
            .verify_line(number, line.as_bytes(), &verifier)
            .unwrap();
        receipt_count += line.receipts.len();
        minority_count += (line.receipts.iter())
            .filter(|(_, receipt)| !verifier.is_permanent(receipt))
            .count();
        anchor_count += line.anchors.len();
    }
    assert!(
        receipt_count > 0 && anchor_count >= minority_count,
        "{text}"
    );
}

#[test]
fn a_dated_file_is_never_paid_twice_and_keeps_its_receipts() {
    let directory = create_test_directory();
    let directory = directory.path();
    let arguments = format!("devnet --deduplication-window-ms {}", WINDOW.as_millis());
    let devnet = BackgroundProcess::spawn_command(&mut build_command(directory, &arguments));
    wait_until("the devnet is ready", || {
        directory.join("devnet/devnet.json").exists().then_some(())
    });
    let assert_output = |arguments: &str, exit_status: i32, expected: &str| {
        let output = build_command(directory, arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(
            output.status.code() == Some(exit_status) && text.contains(expected),
            "delmora {arguments}: {}\n{text}",
            output.status
        );
    };
    let rows = "id,creditor_member,amount,currency\nA,1,5,EUR\nB,2,7,EUR\n";
    fs::write(directory.join("paid.csv"), rows).unwrap();
    fs::write(directory.join("extended.csv"), format!("{rows}C,1,9,EUR")).unwrap();
    assert_output("transfer submit paid.csv", 1, "line 2 has no date");
    assert_output(
        "transfer submit paid.csv --date 2999-01-01",
        3,
        "not_sent: 2",
    );

    let compare_statement = |expected: &str| {
        run_successfully(directory, "statement --output statement.csv");
        assert_output("reconcile --compare statement.csv --incoming", 0, expected);
    };
    assert_output("transfer status --id=", 1, "--id is empty");
    assert_output(
        "transfer status --id A --member 999",
        1,
        "999 does not exist",
    );
    compare_statement("matched: 0,");

    let follow = "statement --member 1 --from 1 --follow --output statement.jsonl";
    let follower = BackgroundProcess::spawn_command(&mut build_command(directory, follow));
    let date = Timestamp::now();
    let submit = format!("transfer submit paid.csv --date {date}");
    assert_eq!(run_successfully(directory, &submit), "finalized: 2\n");
    let single = "transfer submit --to 2 --amount 5 --currency CHF --id SINGLE";
    assert_output(single, 1, "--id needs --date");
    assert_output(
        &format!("transfer status extended.csv --date {date}"),
        3,
        "unknown: 1",
    );
    // The margin lets the start of the open slots pass the retention of both ids.
    let end = Timestamp::now() + WINDOW + WINDOW / 4;
    assert_output(&submit, 0, "already_finalized: 2");
    run_successfully(directory, &format!("blocks --follow --to-time {end}"));

    assert_output(
        &format!("{submit} --receipts receipts.jsonl"),
        0,
        "already_finalized: 2",
    );
    assert_output("verify --receipts receipts.jsonl", 0, "total: EUR 12.00");
    let mixed = format!(
        "id,creditor_member,amount,currency,date\nA,1,5,EUR,{date}\nZ,1,5,EUR,2999-01-01\n"
    );
    fs::write(directory.join("mixed.csv"), mixed).unwrap();
    for _ in 0..2 {
        assert_output(
            "transfer submit mixed.csv --receipts mixed.jsonl",
            3,
            "not_sent: 1",
        );
    }
    let saved = fs::read_to_string(directory.join("mixed.jsonl")).unwrap();
    assert_receipts_are_permanent(&directory.join("devnet/genesis.json"), &saved);
    assert_output("transfer status receipts.jsonl", 0, "finalized: 2");
    assert_output(
        &format!("transfer status --id A --date {date}"),
        0,
        "EUR 5.00 to member 1",
    );
    for command in ["submit", "status"] {
        assert_output(
            &format!("transfer {command} extended.csv --date {date}"),
            3,
            "finalized: 2\nexpired: 1",
        );
    }
    assert_output(
        &format!("transfer submit paid.csv --date {}", Timestamp::now()),
        1,
        "paid_before_date: 2",
    );
    assert_output(
        &format!("reconcile --compare paid.csv --date {date}"),
        0,
        "gross EUR 12.00 in 2 transfers",
    );
    assert_output(
        &format!("reconcile --compare paid.csv --date {end}"),
        1,
        "missing: 2, extra: 2",
    );

    assert!(follower.stop_with(Signal::SIGINT));
    assert_output(
        "verify statement.jsonl",
        0,
        "statement of member 1, slots 1 to",
    );
    assert_output("statement --format csv", 0, ",700,EUR,");
    assert_output("statement --member 999", 1, "999 is not a member");
    fs::write(
        directory.join("unpaid.csv"),
        "id,creditor_member,amount,currency\nC,1,9,EUR",
    )
    .unwrap();
    let verify = format!("verify statement.jsonl --member 0 --date {date} --unpaid");
    assert_output(&format!("{verify} unpaid.csv"), 1, ",not_paid_yet,,C");
    fs::write(
        directory.join("cancelled.csv"),
        "id,creditor_member,amount,currency\nD,1,9,EUR",
    )
    .unwrap();
    let cancel = format!("transfer cancel --date {date} --receipts cancelled.jsonl");
    assert_output(&format!("{cancel} cancelled.csv"), 0, ": cancelled in slot");
    assert_output(&format!("{cancel} --id D"), 0, ": cancelled in slot");
    assert_output(
        "verify --receipts cancelled.jsonl",
        0,
        "markers, not counted: 1",
    );
    assert_output(&format!("{cancel} paid.csv"), 1, "finalized: 2");
    assert_output(&format!("{cancel} --id D\u{200b}"), 1, "Look up both ids");
    assert_output(
        &format!("transfer submit cancelled.csv --date {end}"),
        1,
        ": cancelled in slot",
    );
    assert_output(&format!("{verify} cancelled.csv"), 0, ",not_paid,,D");
    assert_output("transfer migrate", 0, "member 0 is migrated");
    let offline = format!("{verify} unpaid.csv --genesis devnet/genesis.json");
    assert_output(&offline, 1, ",not_paid_in_period,,C");
    assert_output(
        &format!("{verify} extended.csv"),
        1,
        "3 of 3 rows are not proved unpaid",
    );

    // These payments come last, because they change the totals above.
    let end = Timestamp::now();
    let renewal = format!("transfer submit extended.csv --date {end} --previous-date {date}");
    assert_output(&renewal, 0, "finalized: 1\nalready_finalized: 2");
    assert_output(&renewal, 0, "already_finalized: 3");
    assert_output(
        &format!("{single} --date {date}"),
        3,
        "or run `delmora transfer cancel` before paying in another way",
    );
    assert_output(
        &format!("{single} --date {end} --previous-date {date}"),
        0,
        ": finalized in slot",
    );
    assert_output(&format!("{single} --date {end}"), 3, "--unique-ids");
    for date in [date.to_string(), format!("{end} --unique-ids")] {
        assert_output(
            &format!("{single} --date {date}"),
            0,
            ": already_finalized in slot",
        );
    }
    assert_output("reconcile", 0, "CHF 5.00 in 1 transfers");

    let single = "transfer submit --to 2 --amount 5 --currency USD --id";
    let renewal = format!(
        "{single} CUTOFF --date {} --previous-date {date}",
        Timestamp::now()
    );
    let expiry_ms = date.as_millisecond() + 1;
    assert_output(
        &format!("{renewal} --expires-at-ms {expiry_ms}"),
        3,
        "empty that value",
    );
    assert_output(&renewal, 0, ": finalized in slot");
    let reuse = format!("{single} A --reuse-ids --date {}", Timestamp::now());
    assert_output(&reuse, 2, "unexpected argument '--reuse-ids'");
    assert_output(&reuse.replace("--reuse-ids", ""), 1, ": conflict in slot");
    compare_statement("matched: 5,");

    // Each input may be a pipe.
    for (arguments, name) in [
        (format!("transfer submit --date {date}"), "paid.csv"),
        (format!("transfer status --date {date}"), "paid.csv"),
        (format!("transfer cancel --date {date}"), "cancelled.csv"),
        ("transfer status".into(), "receipts.jsonl"),
        ("reconcile --incoming --compare".into(), "statement.csv"),
        (verify, "cancelled.csv"),
    ] {
        let expected = run_successfully(directory, &format!("{arguments} {name}"));
        let mut command = build_command(directory, &format!("{arguments} /dev/stdin"));
        let mut child = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
        let bytes = fs::read(directory.join(name)).unwrap();
        child.stdin.take().unwrap().write_all(&bytes).unwrap();
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success(), "{arguments}");
        // The last column of `--unpaid` is the current time.
        let [actual, expected] = [str::from_utf8(&output.stdout).unwrap(), &expected]
            .map(|text| text.rsplit_once(',').map_or(text, |(head, _)| head));
        assert_eq!(actual, expected, "{arguments}");
    }
    assert!(devnet.stop_with(Signal::SIGTERM));
}

#[test]
fn a_local_failure_or_an_interrupt_leaves_the_outcome_open_and_sends_nothing() {
    let directory = create_test_directory();
    let directory = directory.path();
    let _devnet = BackgroundProcess::spawn_command(&mut build_command(directory, "devnet"));
    wait_until("the devnet is ready", || {
        directory.join("devnet/devnet.json").exists().then_some(())
    });
    let single = "transfer submit --to 1 --amount 5 --currency EUR";
    assert_fails_with(
        directory,
        &format!("{single} --config bank.toml"),
        "--config needs --id",
    );

    let rows = "id,creditor_member,amount,currency\nA,1,5,EUR\n";
    fs::write(directory.join("payments.csv"), rows).unwrap();
    fs::write(directory.join("invalid.csv"), rows.replace("EUR", "?")).unwrap();
    fs::write(directory.join("saved.csv"), "\u{feff}line;debtor_member\n").unwrap();
    let date = Timestamp::now();
    let get_exit_status = |arguments: &str| {
        let mut command = build_command(directory, &format!("transfer {arguments} --date {date}"));
        command.output().unwrap().status.code()
    };
    for command in ["submit", "status"] {
        for option in ["--output", "--receipts"] {
            let arguments = format!("{command} payments.csv {option} unmounted/file");
            assert_eq!(get_exit_status(&arguments), Some(3), "{arguments}");
        }
        for (arguments, expected) in [
            ("missing.csv", 3),
            ("payments.csv --devnet unmounted", 3),
            ("payments.csv --output saved.csv", 3),
            ("payments.csv --receipts saved.csv", 3),
            ("invalid.csv", 1),
            ("payments.csv --expected-rows 2", 1),
        ] {
            let arguments = format!("{command} {arguments}");
            assert_eq!(get_exit_status(&arguments), Some(expected), "{arguments}");
        }
    }

    fs::write(
        directory.join("batch.csv"),
        "creditor_member,amount,currency\n1,5,EUR\n",
    )
    .unwrap();
    let submit = format!("transfer submit batch.csv --date {date} --batch-id=");
    assert_fails_with(directory, &submit, "an empty --batch-id");
    let devnet = delmora_client::Devnet::load(directory.join("devnet")).unwrap();
    let config = format!(
        "genesis_file = 'devnet/genesis.json'\nstate_directory = 'state'\nendpoints = [{{ validator = 0, url = '{}' }}]",
        devnet.endpoints[0].url
    );
    fs::write(directory.join("keyless.toml"), config).unwrap();
    let submit = "submit payments.csv --member 0 --config keyless.toml";
    assert_eq!(get_exit_status(&format!("{submit} --dry-run")), Some(0));
    assert_eq!(get_exit_status(submit), Some(3));

    // Opening the pipe for writing waits until the command reads its input, which then never ends.
    let pipe_path = directory.join("pipe.csv");
    assert!(
        Command::new("mkfifo")
            .arg(&pipe_path)
            .status()
            .unwrap()
            .success()
    );
    let submit = format!("transfer submit pipe.csv --date {date}");
    let mut child = build_command(directory, &submit).spawn().unwrap();
    let _pipe = fs::File::options().write(true).open(pipe_path).unwrap();
    send_signal(child.id().into(), Signal::SIGINT);
    let status = wait_until("SIGINT ends the command", || child.try_wait().unwrap());
    assert_eq!(status.code(), Some(3));
    let statement = run_successfully(directory, "statement --member 1 --format csv");
    assert_eq!(statement.lines().count(), 1, "{statement}");
}
