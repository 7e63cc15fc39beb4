//! The exit statuses of commands whose output is a closed pipe or a full disk.

use std::fs::File;
use std::io;
use std::process::Stdio;

use nix::sys::signal::Signal;

use crate::support::*;

fn open_closed_pipe() -> Stdio {
    io::pipe().unwrap().1.into()
}

fn open_full_device() -> Stdio {
    let file = File::options().write(true).open("/dev/full");
    file.unwrap().into()
}

#[test]
fn a_failing_output_stream_gives_the_documented_exit_status() {
    let directory = create_test_directory();
    let directory = directory.path();
    let mut command = build_command(directory, "devnet");
    command
        .stdout(open_full_device())
        .stderr(open_closed_pipe());
    let devnet = BackgroundProcess::spawn_command(&mut command);
    wait_until("the devnet is ready", || {
        directory.join("devnet/devnet.json").exists().then_some(())
    });
    let submit = "transfer submit --to 1 --amount 5 --currency EUR";
    run_successfully(directory, &format!("{submit} --receipts receipts.jsonl"));
    run_successfully(directory, "blocks --output export.jsonl");
    // A pipe may be saved, so its export also waits for the anchor.
    let export = run_successfully(directory, "blocks");
    let trailer = export.lines().last().unwrap();
    assert!(trailer.contains("\"type\":\"anchor\""), "{trailer}");

    // Each command with its exit status on a closed pipe and on a full disk.
    for (arguments, expected_statuses) in [
        (submit, [0, 0]),
        ("transfer status receipts.jsonl", [0, 0]),
        ("transfer status --id UNUSED --date 2999-01-01", [3, 3]),
        ("transfer submit --to 1 --amount 5 --currency ?", [1, 1]),
        ("transfer submit missing.csv", [3, 3]),
        ("statement", [0, 1]),
        ("blocks", [0, 1]),
        ("reconcile", [1, 1]),
        ("verify", [0, 1]),
        ("verify export.jsonl", [0, 1]),
        ("verify --receipts receipts.jsonl", [0, 1]),
        ("configuration show", [0, 1]),
        (
            "configuration propose --suspend-member 1 --output RUN.json",
            [0, 1],
        ),
        (
            "keygen member --id 900 --key-file RUN-key.json --exchange-dir RUN",
            [0, 1],
        ),
        ("load --rate 20 --banks 2 --warmup 0 --duration 1", [0, 1]),
    ] {
        let streams = [open_closed_pipe, open_full_device];
        for (index, (open_stream, expected)) in streams.iter().zip(expected_statuses).enumerate() {
            for has_failing_stderr in [false, true] {
                let arguments = arguments.replace("RUN", &format!("{index}-{has_failing_stderr}"));
                let mut command = build_command(directory, &arguments);
                if has_failing_stderr {
                    command.stderr(open_stream());
                }
                let output = command.stdout(open_stream()).output().unwrap();
                assert_eq!(
                    output.status.code(),
                    Some(expected),
                    "delmora {arguments}, stream {index}: {output:?}"
                );
            }
        }
    }

    let mut command = build_command(directory, submit);
    let output = command.stdout(open_full_device()).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    for expected in ["finalized in slot", "cannot write to standard output"] {
        assert!(stderr.contains(expected), "{stderr}");
    }
    assert!(devnet.stop_with(Signal::SIGTERM));
}
