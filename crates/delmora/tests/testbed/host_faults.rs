//! A network of one validator whose log reader stalls, whose fsyncs hang, or that gets signals.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::process::Command;
use std::thread;

use delmora_types::Parameters;
use delmora_types::clock::get_unix_time;
use delmora_types::dealer::deal_network;
use nix::sys::signal::Signal;
use tempfile::TempDir;

use crate::support::*;

struct Host {
    directory: TempDir,
    api_address: String,
}

impl Host {
    fn create() -> Self {
        let (directory, port) = (create_test_directory(), find_free_ports());
        let [peer_address, api_address] = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
        let parameters = Parameters::new(get_unix_time().as_millis() as u64);
        let network = deal_network(1, parameters, &[("region", &peer_address)], 2).unwrap();
        let path = directory.path();
        network.genesis.save(path.join("genesis.json")).unwrap();
        (network.validator_keys[0].save(path.join("key.json"))).unwrap();
        let config = format!(
            "genesis_file = 'genesis.json'\nkey_file = 'key.json'\ndata_dir = 'data'\n\
             network.listen = '{peer_address}'\napi.listen = '{api_address}'"
        );
        fs::write(path.join("validator.toml"), config).unwrap();
        Self {
            directory,
            api_address,
        }
    }

    fn build_command(&self) -> Command {
        let path = self.directory.path();
        let mut command = build_command(path, "validator --config validator.toml");
        command.stderr(File::create(path.join("log")).unwrap());
        command
    }

    fn start_validator(&self, command: &mut Command) -> BackgroundProcess {
        let process = BackgroundProcess::spawn_command(command);
        self.wait_for_text("/readyz", "200 OK");
        process
    }

    /// Starts the validator, and then blocks its fsyncs in the directory `store_name`.
    fn start_with_hung_store(&self, store_name: &str) -> BackgroundProcess {
        let library = self.directory.path().join("hang_fsync.so");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/testbed/hang_fsync.c");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", source, "-o"]);
        assert!(compiler.arg(&library).status().unwrap().success());
        let process = self.start_validator(self.build_command().env("LD_PRELOAD", library));
        File::create(self.directory.path().join(format!("hang-{store_name}"))).unwrap();
        process
    }

    fn wait_for_text(&self, path: &str, expected: &str) {
        wait_for_response_text(&self.api_address, path, expected);
    }

    fn read_log(&self) -> String {
        fs::read_to_string(self.directory.path().join("log")).unwrap()
    }

    fn fetch_metric(&self, name: &str) -> f64 {
        let metrics = fetch_response(&self.api_address, "/metrics").unwrap();
        let value = metrics.lines().find_map(|line| line.strip_prefix(name));
        value.unwrap().trim().parse().unwrap()
    }

    fn wait_for_new_blocks(&self) {
        let slot = self.fetch_metric("delmora_finalized_slot") + 4.0;
        self.wait_for_text(&format!("/v1/blocks/{slot}"), "200 OK");
    }
}

/// Starts the validator with a log pipe that nobody reads, and returns once it has dropped lines.
fn overflow_log(host: &Host) -> (BackgroundProcess, io::PipeReader) {
    let (reader, writer) = io::pipe().unwrap();
    let mut command = host.build_command();
    let process = host.start_validator(command.args(["--log-filter", "debug"]).stderr(writer));
    wait_until("log lines are dropped", || {
        // Each malformed request is logged.
        (0..500).for_each(|_| drop(fetch_response(&host.api_address, "not a path")));
        (host.fetch_metric("delmora_dropped_log_lines_total") > 0.0).then_some(())
    });
    (process, reader)
}

#[test]
fn stalled_log_reader_blocks_neither_finality_nor_sigterm() {
    let host = Host::create();
    let (process, _reader) = overflow_log(&host);
    host.wait_for_new_blocks();
    assert!(process.stop_with(Signal::SIGTERM));
}

#[test]
fn log_reports_dropped_lines_when_its_reader_resumes() {
    let host = Host::create();
    let (_process, reader) = overflow_log(&host);
    let mut lines = BufReader::new(reader).lines();
    let search =
        thread::spawn(move || lines.any(|line| line.unwrap().contains("dropped_line_count")));
    wait_until("the drops are logged", || {
        search.is_finished().then_some(())
    });
    assert!(search.join().unwrap());
}

#[test]
fn sighup_is_logged_and_the_validator_continues() {
    let host = Host::create();
    let process = host.start_validator(&mut host.build_command());
    process.send_signal(Signal::SIGHUP);
    wait_until("SIGHUP is logged", || host.read_log().find("SIGHUP"));
    host.wait_for_new_blocks();
    assert!(process.stop_with(Signal::SIGTERM));
}

#[test]
fn hung_archive_fsync_is_named_until_it_returns() {
    let host = Host::create();
    let process = host.start_with_hung_store("archive");
    host.wait_for_text("/readyz", "disk hung: archive");
    fs::remove_file(host.directory.path().join("hang-archive")).unwrap();
    host.wait_for_text("/readyz", "200 OK");
    assert!(process.stop_with(Signal::SIGTERM));
}

#[test]
fn hung_wal_fsync_fails_both_probes_and_sigterm_still_ends_the_process() {
    let host = Host::create();
    let process = host.start_with_hung_store("wal");
    host.wait_for_text("/readyz", "disk hung: WAL");
    host.wait_for_text("/livez", "thread wal is stuck");
    assert!(!process.stop_with(Signal::SIGTERM));
    assert!(host.read_log().contains("the shutdown timed out"));
}
