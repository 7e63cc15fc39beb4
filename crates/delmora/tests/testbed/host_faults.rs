//! A network of one validator whose log reader stalls, whose fsyncs hang, whose host has just
//! booted, or that gets signals.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::process::Command;
use std::thread;

use delmora_types::Parameters;
use delmora_types::clock::get_unix_time_ms;
use nix::sys::signal::Signal;

use crate::local_network::{Host, LocalNetwork};
use crate::support::*;

fn create_network() -> LocalNetwork {
    LocalNetwork::create(1, Parameters::new(get_unix_time_ms()), false)
}

fn start_validator(host: &Host, command: &mut Command) -> BackgroundProcess {
    let process = BackgroundProcess::spawn_command(command);
    host.wait_until_ready();
    process
}

/// Compiles `library_name`.c, and returns a validator command that preloads it.
fn build_preloading_command(host: &Host, library_name: &str) -> Command {
    let library = host.directory.join(format!("{library_name}.so"));
    let source = format!(
        "{}/tests/testbed/{library_name}.c",
        env!("CARGO_MANIFEST_DIR")
    );
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", &source, "-o"]);
    assert!(compiler.arg(&library).status().unwrap().success());
    let mut command = host.build_command();
    command.env("LD_PRELOAD", library);
    command
}

/// Starts the validator, and then blocks its fsyncs in the directory `store_name`.
fn start_with_hung_store(host: &Host, store_name: &str) -> BackgroundProcess {
    let process = start_validator(host, &mut build_preloading_command(host, "hang_fsync"));
    File::create(host.directory.join(format!("hang-{store_name}"))).unwrap();
    process
}

/// Starts the validator with a log pipe that nobody reads, and returns once it has dropped lines.
fn overflow_log(host: &Host) -> (BackgroundProcess, io::PipeReader) {
    let (reader, writer) = io::pipe().unwrap();
    let mut command = host.build_command();
    let process = start_validator(host, command.args(["--log-filter", "debug"]).stderr(writer));
    wait_until("log lines are dropped", || {
        // Each malformed request is logged.
        (0..500).for_each(|_| drop(fetch_response(&host.api_address, "not a path")));
        (host.fetch_metric("delmora_dropped_log_lines_total") > 0).then_some(())
    });
    (process, reader)
}

#[test]
fn stalled_log_reader_blocks_neither_finality_nor_sigterm() {
    let network = create_network();
    let host = &network.hosts[0];
    let (process, _reader) = overflow_log(host);
    host.wait_for_new_blocks();
    assert!(process.stop_with(Signal::SIGTERM));
}

#[test]
fn log_reports_dropped_lines_when_its_reader_resumes() {
    let network = create_network();
    let host = &network.hosts[0];
    let (_process, reader) = overflow_log(host);
    let mut lines = BufReader::new(reader).lines();
    let search =
        thread::spawn(move || lines.any(|line| line.unwrap().contains("dropped_line_count")));
    wait_until("the drops are logged", || {
        search.is_finished().then_some(())
    });
    assert!(search.join().unwrap());
}

#[test]
fn auxiliary_signals_are_logged_and_the_validator_continues() {
    let network = create_network();
    let host = &network.hosts[0];
    let process = start_validator(host, &mut host.build_command());
    for signal in [Signal::SIGHUP].into_iter().chain(AUXILIARY_SIGNALS) {
        process.send_signal(signal);
        wait_until(&format!("{signal} is logged"), || {
            host.read_log().find(signal.as_str())
        });
    }
    host.wait_for_new_blocks();
    assert!(process.stop_with(Signal::SIGTERM));
}

#[test]
fn hung_archive_fsync_is_named_until_it_returns() {
    let network = create_network();
    let host = &network.hosts[0];
    let process = start_with_hung_store(host, "archive");
    host.wait_for_text("/readyz", "disk hung: data directory");
    // The ledger thread blocks once it waits for the background fsync.
    host.wait_for_text("/readyz", "disk hung: archive");
    fs::remove_file(host.directory.join("hang-archive")).unwrap();
    host.wait_for_text("/readyz", "200 OK");
    assert!(process.stop_with(Signal::SIGTERM));
}

#[test]
fn hung_wal_fsync_fails_both_probes_and_sigterm_still_ends_the_process() {
    let network = create_network();
    let host = &network.hosts[0];
    let process = start_with_hung_store(host, "wal");
    host.wait_for_text("/readyz", "disk hung: WAL");
    host.wait_for_text("/livez", "thread wal is stuck");
    assert!(!process.stop_with(Signal::SIGTERM));
    assert!(host.read_log().contains("the shutdown timed out"));
}

#[test]
fn clock_ahead_of_the_chain_is_accepted_only_five_minutes_after_a_boot() {
    for (uptime_s, is_wait_skipped, expected) in [
        ("0", false, "waiting after a boot"),
        ("300", false, "200 OK"),
        ("0", true, "200 OK"),
    ] {
        let parameters = Parameters::new(get_unix_time_ms() - 1_800_000);
        let network = LocalNetwork::create(1, parameters, false);
        let host = &network.hosts[0];
        network.reboot_host(0);
        let mut command = build_preloading_command(host, "set_uptime");
        command.env("UPTIME_S", uptime_s);
        match is_wait_skipped {
            true => command.env("DELMORA_SKIP_BOOT_WAIT", "1"),
            false => command.env_remove("DELMORA_SKIP_BOOT_WAIT"),
        };
        let _process = BackgroundProcess::spawn_command(&mut command);
        host.wait_for_text("/readyz", expected);
    }
}
