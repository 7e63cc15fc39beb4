//! The options and exit statuses of `verify` and `reconcile`, on saved samples.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Stdio;

use crate::support::*;

#[test]
fn an_option_without_effect_and_a_row_without_debtor_are_refused() {
    let directory = create_test_directory();
    let directory = directory.path();
    let sample =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../banking/tests/samples/statement-v1");
    for name in ["genesis.json", "statement.jsonl"] {
        fs::copy(sample.join(name), directory.join(name)).unwrap();
    }
    fs::write(
        directory.join("rows.csv"),
        "id,creditor_member,amount,currency\nA,1,5,EUR\n",
    )
    .unwrap();
    let verify = "verify --genesis genesis.json";
    let statement = format!("{verify} statement.jsonl");
    for (arguments, exit_status, expected) in [
        (statement.clone(), 0, "slots"),
        (
            "reconcile --member 0 --date 2020-01-06".into(),
            2,
            "--compare",
        ),
        (
            format!("{verify} --receipts receipts.jsonl --expected-rows 5"),
            2,
            "--expected-rows",
        ),
        (
            format!("{verify} --receipts receipts.jsonl --unpaid rows.csv"),
            2,
            "--unpaid",
        ),
        (
            format!("{verify} --receipts receipts.jsonl --replay"),
            2,
            "--replay",
        ),
        (format!("{statement} --member 0"), 2, "--unpaid"),
        (format!("{statement} --timeout 5"), 2, "--timeout"),
        (format!("{statement} --replay"), 1, "--replay needs"),
        (
            format!("{statement} --cold-store file:///cold"),
            1,
            "--cold-store needs",
        ),
        (
            format!("{statement} --unpaid rows.csv --date 2020-01-06"),
            1,
            "pass --member",
        ),
    ] {
        let output = build_command(directory, &arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(
            output.status.code() == Some(exit_status) && text.contains(expected),
            "delmora {arguments}: {}\n{text}",
            output.status
        );
    }
}

#[test]
fn a_pipe_gives_the_result_of_a_file() {
    let directory = create_test_directory();
    let (directory, samples) = (
        directory.path(),
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../banking/tests/samples"),
    );
    for (sample, name, option) in [
        ("statement-v1", "statement.jsonl", ""),
        ("v2", "export.jsonl", ""),
        ("v2", "export.jsonl", "--replay "),
        ("receipts-v3", "receipts.jsonl", "--receipts "),
    ] {
        let sample = samples.join(sample);
        fs::copy(sample.join("genesis.json"), directory.join("genesis.json")).unwrap();
        let content = fs::read(sample.join(name)).unwrap();
        for (content, is_valid) in [(&content[..], true), (&content[..100], false)] {
            fs::write(directory.join("saved"), content).unwrap();
            let [from_file, from_pipe] = ["saved", "/dev/stdin"].map(|path| {
                let arguments = format!("verify --genesis genesis.json {option}{path}");
                let mut command = build_command(directory, &arguments);
                command
                    .stdin(Stdio::piped())
                    .stdout(Stdio::piped())
                    .stderr(Stdio::piped());
                let mut child = command.spawn().unwrap();
                // The run with the file closes the pipe unread.
                let _ = child.stdin.take().unwrap().write_all(content);
                let output = child.wait_with_output().unwrap();
                let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
                (
                    output.status.code(),
                    text.replace(&format!("{path}:"), "FILE:"),
                )
            });
            assert_eq!(from_file.0 == Some(0), is_valid, "{name}: {from_file:?}");
            assert_eq!(from_pipe, from_file);
        }
    }
}

/// KB867.
#[test]
fn an_interrupted_command_has_the_exit_status_of_an_outage() {
    let directory = create_test_directory();
    let directory = directory.path();
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("../banking/tests/samples/receipts-v3");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = format!(
        "genesis_file = {:?}\nstate_directory = 'state'\nendpoints = [{{ validator = 0, url = 'http://{}' }}]",
        sample.join("genesis.json"),
        listener.local_addr().unwrap()
    );
    fs::write(directory.join("bank.toml"), config).unwrap();
    let mut process = build_command(directory, "verify --config bank.toml")
        .spawn()
        .unwrap();
    // The handler of SIGINT is installed before the first request.
    let _connection = listener.accept().unwrap();
    send_signal(process.id().into(), nix::sys::signal::Signal::SIGINT);
    assert_eq!(process.wait().unwrap().code(), Some(3));
}

#[test]
fn an_outage_has_another_exit_status_than_an_invalid_file() {
    let directory = create_test_directory();
    let directory = directory.path();
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("../banking/tests/samples/receipts-v3");
    for name in ["genesis.json", "receipts.jsonl"] {
        fs::copy(sample.join(name), directory.join(name)).unwrap();
    }
    let config = format!(
        "genesis_file = 'genesis.json'\nstate_directory = 'state'\nendpoints = [{{ validator = 0, url = 'http://127.0.0.1:{}' }}]",
        find_free_ports()
    );
    fs::write(directory.join("bank.toml"), config).unwrap();
    let rows = "id,creditor_member,amount,currency\nA,1,5,EUR\n";
    fs::write(directory.join("rows.csv"), rows).unwrap();
    fs::write(directory.join("invalid.csv"), rows.replace('5', "abc")).unwrap();
    fs::write(directory.join("new-member.csv"), rows.replace('1', "999")).unwrap();
    for (arguments, expected) in [
        ("reconcile --compare invalid.csv --member 0", 1),
        ("reconcile --compare new-member.csv --member 0", 3),
        ("verify --receipts rows.csv", 1),
        ("verify --receipts receipts.jsonl", 3),
        ("verify", 3),
        ("reconcile --compare rows.csv --member 0", 3),
        ("blocks", 3),
        ("statement --member 0", 3),
        ("positions", 3),
        ("settlement show", 3),
        ("configuration show", 3),
    ] {
        let arguments = format!("{arguments} --timeout 1 --config bank.toml");
        let output = build_command(directory, &arguments).output().unwrap();
        assert_eq!(
            output.status.code(),
            Some(expected),
            "{arguments}: {output:?}"
        );
    }
}
