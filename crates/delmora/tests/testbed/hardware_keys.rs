//! Keys in a PKCS#11 token. They need Debian's package softhsm2.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use crate::operators::{approve_change, start_network};
use crate::support::*;

const PIN: &str = "correct-pin";
pub const TOKEN_OPTIONS: &str =
    "--pkcs11-module /usr/lib/softhsm/libsofthsm2.so --token-label bank --pin-file pin";

fn write_pin(directory: &Path, text: &str, mode: u32) {
    fs::write(directory.join("pin"), text).unwrap();
    fs::set_permissions(directory.join("pin"), Permissions::from_mode(mode)).unwrap();
}

pub fn create_token(directory: &Path) {
    fs::create_dir(directory.join("tokens")).unwrap();
    let config = format!("directories.tokendir = {}/tokens\n", directory.display());
    fs::write(directory.join("softhsm.conf"), config).unwrap();
    let arguments = format!("--init-token --free --label bank --so-pin officer --pin {PIN}");
    let mut command = Command::new("softhsm2-util");
    command.env("SOFTHSM2_CONF", directory.join("softhsm.conf"));
    let output = command.args(arguments.split(' ')).output();
    assert!(output.expect("softhsm2 is installed").status.success());
    write_pin(directory, &format!("{PIN}\r\n"), 0o600);
}

/// Runs `delmora`, which must exit with `status` and print `expected` but no PIN. Returns all that it printed.
#[track_caller]
pub fn run_with_token(directory: &Path, arguments: &str, status: i32, expected: &str) -> String {
    let mut command = build_command(directory, arguments);
    command.env("SOFTHSM2_CONF", directory.join("softhsm.conf"));
    let output = command.env("RUST_LOG", "trace").output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(
        output.status.code() == Some(status) && text.contains(expected) && !text.contains("t-pin"),
        "delmora {arguments}: {}\n{text}",
        output.status
    );
    text
}

fn generate_key(directory: &Path, arguments: &str) -> String {
    let arguments = format!("keygen {arguments} {TOKEN_OPTIONS}");
    let text = run_with_token(directory, &arguments, 0, "public_key ");
    text.split_whitespace().nth(1).unwrap().to_owned()
}

#[test]
fn a_member_and_the_settlement_agent_sign_with_a_token() {
    let (_network, _validators, directory) = start_network();
    let directory = directory.path();
    create_token(directory);
    generate_key(
        directory,
        "member --id 7 --key-label pay --key-file bank-key.json",
    );
    let agent = generate_key(directory, "agent --key-label settle");
    let key_file = fs::read_to_string(directory.join("bank-key.json")).unwrap();
    assert!(!key_file.contains("secret_key") && !key_file.contains(PIN));
    let operations = format!("--add-member exchange/members/7.json --settlement-agent {agent}");
    run_successfully(
        directory,
        &approve_change(directory, "join", &operations, 0..3),
    );
    let config = fs::read_to_string(directory.join("member.toml")).unwrap();
    fs::write(
        directory.join("bank.toml"),
        config.replace("member-key", "bank-key"),
    )
    .unwrap();
    let run_as_bank = |arguments: &str, status, expected| {
        run_with_token(
            directory,
            &format!("{arguments} --config bank.toml"),
            status,
            expected,
        )
    };

    run_as_bank(
        "settlement set-cap --default EUR=1 --key-file agent-key.json",
        0,
        "",
    );
    let rows = String::from_iter((1..=300).map(|number| format!("INV-{number},0,1.00,EUR\n")));
    fs::write(
        directory.join("rows.csv"),
        format!("id,creditor_member,amount,currency\n{rows}"),
    )
    .unwrap();
    let submit = &format!(
        "transfer submit rows.csv --date {}",
        jiff::Timestamp::now().strftime("%F")
    );
    write_pin(directory, "incorrect-pin", 0o600);
    run_as_bank(submit, 3, "the token refused the PIN in pin_file");
    // Reads need no token.
    run_as_bank("reconcile --member 7", 0, ": 0 transfers");
    write_pin(directory, PIN, 0o600);
    run_as_bank(submit, 0, "");
    write_pin(directory, &format!("\u{feff}{PIN}\r\n"), 0o600);
    run_as_bank("transfer cancel --id INV-301", 0, "cancelled");
    run_as_bank(
        "settlement close-cycle --cycle 1 --key-file agent-key.json",
        0,
        "cycle 1",
    );
    run_as_bank("positions --cycle 1", 0, "7,EUR,300,30000,0,0,");
    run_as_bank("configuration suspend --member 7", 0, "");
    run_as_bank(submit, 3, "member 7 is suspended");
}

#[test]
fn keygen_reuses_a_key_pair_and_names_each_cause_of_a_failure() {
    let directory = create_test_directory();
    let directory = directory.path();
    create_token(directory);
    assert_eq!(
        generate_key(directory, "agent --key-label a --key-file first.json"),
        generate_key(directory, "agent --key-label a --key-file second.json")
    );
    let keygen = &format!("keygen member --id 1 --key-label b {TOKEN_OPTIONS}");
    for (arguments, status, expected) in [
        (
            keygen.replace("bank", "other"),
            1,
            "expected 1 token with that label, found 0",
        ),
        (keygen.replace("libsofthsm2", "missing"), 1, "missing.so"),
        (
            keygen.replace("file pin", "file none"),
            1,
            "none: No such file",
        ),
        (
            format!("{keygen} --key-file first.json"),
            1,
            "the file exists",
        ),
        (keygen.replace("--key-label b", ""), 2, "--key-label"),
    ] {
        run_with_token(directory, &arguments, status, expected);
    }
    for (text, mode, expected) in [
        ("incorrect-pin", 0o600, "the token refused the PIN"),
        ("\n", 0o600, "is empty"),
        (PIN, 0o644, "lets every user read"),
    ] {
        write_pin(directory, text, mode);
        run_with_token(directory, keygen, 1, expected);
    }
    assert!(!directory.join("member-key.json").exists());
    assert!(!directory.join("exchange/members/1.json").exists());
}
