//! The options and exit statuses of `verify` and `reconcile`, on saved samples.

use std::fs;
use std::path::Path;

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
