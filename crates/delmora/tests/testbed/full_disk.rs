//! The disks of `f + 1` validators stop accepting writes. A file size limit of 0 stands in for
//! `ENOSPC`: it needs no privilege, and fails every write to the WAL, the archive and the log.

use std::process::Command;
use std::{fs, thread};

use nix::sys::signal::Signal;
use rlimit::{INFINITY, Resource};
use serde_json::Value;

use crate::support::*;

fn limit_file_size(validators: &[Value], limit_bytes: u64) {
    for validator in validators {
        let pid = validator["pid"].as_i64().unwrap() as i32;
        rlimit::prlimit(pid, Resource::FSIZE, Some((limit_bytes, INFINITY)), None).unwrap();
    }
}

/// Polls each validator's `/readyz` until its response contains `expected`.
fn wait_for_readiness_text(validators: &[Value], expected: &str) {
    for validator in validators {
        let url = validator["api_url"].as_str().unwrap();
        wait_for_response_text(url.trim_start_matches("http://"), "/readyz", expected);
    }
}

#[test]
fn full_disks_halt_the_chain_with_a_reason_and_free_space_resumes_it() {
    let directory = create_test_directory();
    let directory = directory.path();
    // The validators inherit the ignored signal, so a write over the limit returns an error.
    let script = "trap '' XFSZ; exec \"$0\" devnet --members 9 >/dev/null";
    let process = BackgroundProcess::spawn_command(
        Command::new("sh")
            .args(["-c", script, env!("CARGO_BIN_EXE_delmora")])
            .current_dir(directory),
    );
    let devnet: Value = wait_until("devnet.json is written", || {
        serde_json::from_slice(&fs::read(directory.join("devnet/devnet.json")).ok()?).ok()
    });
    let validators = devnet["validators"].as_array().unwrap();
    let (healthy, full) = validators.split_at(2);
    thread::scope(|scope| {
        let load =
            scope.spawn(|| run_for_json(directory, "load --rate 100 --warmup 0 --duration 12"));
        // The first load is under way by the time that this one ends.
        run_for_json(directory, "load --rate 10 --warmup 0 --duration 1");
        limit_file_size(full, 0);
        wait_for_readiness_text(full, "disk failing");
        wait_for_readiness_text(healthy, "halted");
        wait_for_readiness_text(validators, "unable to sign: validators 2, 3");
        limit_file_size(full, INFINITY);
        assert_eq!(load.join().unwrap()["unfinished_transfers"], 0);
    });
    wait_for_readiness_text(validators, "200 OK");
    assert!(process.stop_with(Signal::SIGTERM));
    for index in 0..validators.len() {
        let verify =
            format!("verify devnet/validator-{index}/data --genesis devnet/genesis.json --replay");
        run_successfully(directory, &verify);
    }
}
